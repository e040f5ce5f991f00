# Journal

One entry for each key decision: what was decided, the problem, the options with their numbers, and what went wrong.
Figures here are of their time. [The docs](../README.md#documentation) have the current ones.

[rivals](rivals) has the code of designs that lost, as patches. Each bug has an entry too. [Bugs](bugs.md) lists them by state.

## Storage

- [A segment is searched where it lies](engine.md)
- [Cache the checked pages that searches come back to](page-cache.md)
- [What a search costs a node: vector passes, and remembering a query](search-cost.md)
- [Count a field's values by number, once for a job](value-numbers.md)
- [Share work between different queries, and keep the format](shared-work.md)
- [Make the costliest queries cheaper, and keep the format](costly-queries.md)
- [Pieces of IDs, and processors without AVX-512](pieces-of-ids.md)
- [A segment is built with one scan of each value, and no table of IDs](building.md)
- [A bulk load is built once, and a batch's repeats are found once](ingest-cpu.md)
- [A merge takes groups and streams as they are, and a check reads whole columns](split-merge.md)
- [The index of the text is built eight words at a time](vector-index.md)
- [A merge copies its groups' columns, and every line is still built twice](building-less.md)
- [Writing stands aside for a short rush of searches](replays.md)
- [What background work adds to a shard's waits](background-tail.md)
- [Pieces of words are found in the vocabulary, and expressions by an automaton over patterns](matching.md)
- [Phrases are found by a filter of joints, and stack frames by their own postings](joints.md)
- [A frequent word's postings are divided by the text around it](contexts.md)
- [The index has each word's place, in runs of strings](places.md)
- [Match text as it is stored, and search an array before parsing it](matching-without-folding.md)
- [Rank forms of query by cost, and fix the worst](forms-of-query.md)
- [What a job costs a node beside matching its text](node-roofline.md)
- [Pass over groups, and count only what has changed](flat-profile.md)
- [Field names are merged as sorted lists, cached by the half minute, and sent only when they change](field-names.md)
- [Day-old segments are compressed, not rebuilt](dense.md)
- [Old segments are converted a full piece at a time, and searched in small parts until then](converting.md)
- [How a node runs long searches](long-searches.md)
- [Hours and days](days.md)
- [A yield that does not sleep](yield.md)
- [Nodes report their queues](fleet-overload.md)
- [Fourteen days of segments on one node](fourteen-days.md)
- [One log file is the store's only commit point](store.md)
- [Every replica builds its own segments](who-builds.md)
- [Rebuilding a replica from whole segments](rebuild.md)
- [When members collect garbage](collector.md)
- [A long match pauses where it is](cancelling.md)
- [A later copy of a batch replaces an earlier one](batch-index.md)

## Searching

- [Rounds, watermarks and the fan-out](merge.md)
- [The first credit, and how it grows](credit.md)
- [An export asks the shards whose lines come next](exports.md)
- [A remote client's export is compressed on four cores](remote-exports.md)
- [One request a shard, sized from the shard's own histogram](overview.md)
- [One round, and fewer bytes](first-round-bytes.md)
- [Build fewer of a page's lines, and wait for them together](page-lines.md)
- [Visit fewer segments, and keep what is worth most](ordinary-job.md)
- [Ask for huge pages, and keep them whole](huge-pages.md)
- [What a new query costs beside its matching](new-query.md)
- [First touches, and short numbers](first-touch.md)
- [Lend spare memory to the cache, build no line for nothing, and hedge sooner](spare-cache.md)
- [Fewer trips in a row](early-start.md)
- [600 shards on real processes, and relays that sum or merge](six-hundred-shards.md)
- [600 node processes, second rounds, and an export's one goroutine](six-hundred-nodes.md)
- [Why 480 machines moved twice the bytes that we predicted](stragglers-and-lulls.md)
- [Replies are compressed as zstd or gzip](compressed-replies.md)
- [When to hedge](hedging.md)
- [Race the last shards, and delete standbys](races.md)
- [Why a lost zone cost two thirds of the capacity](following-the-mean.md)
- [Packets under load](packets-under-load.md)
- [A job's last milliseconds](last-milliseconds.md)
- [Why a fifth of calm jobs took a second round](reach-on-real-batches.md)
- [A diverted batch costs no second round, and seldom has two copies](first-round-diversions.md)
- [Asking once for equal searches](equal-calls.md)
- [What a shard costs a gateway](gateway-costs.md)
- [Hedges that cannot win, and slow machines](slow-groups.md)
- [Sick machines: slow gateways, quarantined nodes, and which replica is asked first](sick-machines.md)
- [Relays between machines](tree.md)
- [A relay on each machine](relay.md)
- [No step of an answer waits for the slowest shard](bystanders.md)
- [A past outage's batches are counted as ordinary ones](diverted-counts.md)
- [The top values of a field like an ID](top-values.md)
- [End an export where a shard stops](partial-exports.md)
- [Following a shard that has no single log](tail.md)
- [Tails search new batches where they are stored](many-tails.md)
- [A gateway's tails share one poll](shared-polls.md)
- [One design for admission](admission.md)
- [Charge bytes before taking them, and meter all work](charge-first.md)
- [Admit by cost](admit-by-cost.md)
- [Nodes measure callers, and light ones go first](fair-callers.md)
- [A rush meets no merge, and the slowest group's queue stays short](rushes.md)
- [Dividing a shard's searches among uneven machines](balance.md)
- [Why jobs were refused beside idle machines](busy-groups.md)
- [What a lost zone and a hedge cost](cold-replicas.md)
- [Warm a restarted node by reading in order](warming.md)

## Queries

- [What an index may assume about a query](query-language.md)
- [What a query matches](query-matching.md)
- [Hints from stored lines come from probes after the answer](hints-from-data.md)
- [Statistics ride on the count](statistics.md)
- [Statistics work once for many lines](statistics-speed.md)
- [Statistics are merged page by page](statistics-pages.md)
- [Rankings settle ties on the nodes, and bound sums by partition](statistics-rankings.md)
- [Statistics take groups from streams, and values in bulk](statistics-bulk.md)
- [A gateway sums counts, statistics and patterns in one kind of table](statistics-one-table.md)
- [One way to sum](one-way-to-sum.md)
- [A line's template is its own, and the gateway folds templates into patterns](patterns.md)
- [A plan on the wire](query-plan.md)
- [Stages that finish a question](stages.md)
- [From a row to its lines, datasets as groups, and saved searches](tables-and-saved-searches.md)
- [LogQL on our own plans](logql.md)
- [The text of a line that was pushed](pushed-text.md)
- [The labels of a line that was pushed](pushed-labels.md)
- [Queries with two readings](ambiguous-queries.md)
- [Unknown parameters](unknown-parameters.md)
- [A client's gateways are of one cluster](one-cluster-per-client.md)

## Taking lines in

- [Decoding senders' requests](decoders.md)
- [One line parser, applied at the gateway](line-parser.md)
- [What a record means](record-rules.md)
- [Reading a line costs no more than it did at b2e3646](decode-cost.md)
- [Where a keyed request is cut](keyed-cut.md)
- [Retries from senders that have no key](refusals.md)
- [Arrival by the nodes' clocks, and asking before deleting](arrival.md)
- [Packets on the way to an acknowledgement](packets.md)
- [Exactly once from a file](ship.md)
- [Record every file, and never merge two on their text alone](ship-files-and-copies.md)
- [A rate for each token](token-rates.md)
- [A request with precise times is its own key](own-keys.md)
- [A key never changes how a body is read](one-reading.md)
- [A doubtful reading needs support from outside its line](doubtful-readings.md)
- [A waiting line keeps its destination](ship-destinations.md)
- [Skip a lasting copy only if it is dated, and mark what was cut](ship-dated-text.md)
- [A receipt records what a request's first try decided](retry-receipts.md)
- [Keeping receipts beside the lines](keeping-receipts.md)
- [Rules fail safe](rules-fail-safe.md)
- [Masks ask where a field was read from](masks-follow-origins.md)
- [One order of precedence](precedence.md)
- [`ship` guesses less](ship-guesses-less.md)
- [What a line costs on its way in](a-lines-path.md)
- [A quota, when one request has lines for several datasets](quotas-of-mixed-requests.md)
- [Rules that sample lines and remove fields](sampling-and-removal.md)

## Replication and control

- [Replication with no leader, and what the model found](replication.md)
- [The barrier against read leases](read-leases.md)
- [Everybody keeps marks, and a replica that lacks one is lost](rollbacks.md)
- [A proof keeps its peers' histories, and checks late evidence against them](late-evidence.md)
- [A replica stores its proofs, and tells them to those that copy it](remembered-proofs.md)
- [Members pull from given-up nodes, and only an operator ends a doubt](accepted-loss.md)
- [Who is answering](identity.md)
- [A proof beside a disk that stores nothing](proof-beside-a-full-disk.md)
- [Slow, full and unreliable nodes](slow-and-full-disks.md)
- [Control](control.md)
- [A gateway that sees a newer epoch asks every node for the map](stale-gateway-map.md)
- [Whose word drops a member](silent-members.md)
- [Telling a restart from an old disk](receipts.md)
- [A planned move with no pair in it](swap.md)
- [Letting the second fault choose how a shrink ends](deferred-commit.md)
- [Placement](placement.md)
- [Six peers for each node](six-peers.md)
- [What a recovered control may do](recovered-settings.md)
- [The transport between members](transport.md)
- [Credentials](credentials.md)
- [A delete is a list of line IDs that every node keeps](deleting.md)
- [Old deletes are folded into volumes, and never forgotten](delete-volumes.md)
- [Adding shards without moving a line](adding-shards.md)
- [Growing from 3 nodes to 30, its model, and a line's size](growing-to-thirty.md)
- [Growths that stood still, and answers that were needlessly partial](stalls-and-partial-answers.md)
- [A gateway goes by its settings only under a lease](leases.md)
- [A gateway stores its marks](stored-marks.md)
- [The map lists the gateways, and two rare events wait for them](listed-gateways.md)
- [A controller leaves what it knows in the other members' memory](legacy.md)
- [A delete keeps its query](delete-rules.md)
- [One lock on restores](restore-lock.md)
- [Restoring only into an empty cluster or dataset](restore.md)
- [One kind of setting, and one cluster version](settings.md)
- [A dataset is a property of the batch](datasets.md)
- [Rules at ingest, and retries that cross a change](ingest-rules.md)
- [An archive that the replicas do not adopt](archive.md)
- [Cold lines: one boundary, and the replica's own copy wins](cold.md)
- [One archive and one history](one-history.md)
- [The archive at full size: 70,000 segments, and building by column](archive-at-size.md)
- [A doubt has a kind](doubt-kinds.md)
- [A floor for cluster versions](version-floor.md)
- [The wait for a third copy runs from the failure](wait-from-the-failure.md)
- [Answering with a zone down and one more node away](zone-and-a-node.md)
- [Arbiters as built: control, writes and counts](arbiters-in-control.md)
- [Rebuilding a zone's replicas beside the searches](gentle-copies.md)
- [Forming 2,000 nodes, and losing a zone of them](two-thousand-nodes.md)

## The page, agents and access

- [The web page](page.md)
- [One range for an answer, and the gateway spells filters](page-one-range.md)
- [The audit, and how a proxy proves itself](audit.md)
- [Roles, and a sign-in that needs nobody once it is made](sign-in.md)
- [Alert rules that outlive their gateway](alert-rules.md)
- [Observe every run in order, and record a notice before sending it](alert-order-and-notices.md)
- [A rule's labels are part of its alerts, and each Alertmanager is a receiver of its own](alert-routing.md)
- [A click takes its number along](page-clicks.md)
- [Live begins at the press, by rewinding the tail](live-rewinds.md)
- [Tools for agents](agents.md)
- [Kubernetes](kubernetes.md)

## Testing and measuring

- [What the fixes of 0.3.1 cost a search and a write](costs-of-0.3.1.md), [those of 0.3.2](costs-of-0.3.2.md), and [those of 0.3.3](costs-of-0.3.3.md)
- [End losses by their causes, and specify what cannot be decided](losses-by-cause.md)
- [The quick tests make fewer random trials](quick-tests.md)
- [One meaning for each word](one-word-each.md)
- [Simulating the real code, goroutines included](simulation.md)
- [The node and the simulation share their hosting, and the checkers share little](one-host.md)
- [A hundred thousand fresh seeds, and the 14 that failed](hundred-thousand-seeds.md)
- [Checking the promises on real processes](fault-testing.md)
- [Read the scheduler before blaming a busy machine](crowded-runs.md)
- [Make weakened tests strict again](strict-again.md)
- [Checking every answer over two billion lines](oracle.md)
- [Measure four shapes, new queries and the whole page](workload.md)
- [The baseline](baseline.md)
- [A node, measured against its goals and the last release](node-results.md)
- [A node, measured again after the work on speed](node-remeasured.md)
- [Where a job waits](critical-path.md)
- [Thirty machines, traced](thirty-machines.md)
- [480 machines of two cores](large-fleet.md)
- [Where the time goes on the full fleet](where-the-time-goes.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [What the archive costs the main job](archive-beside-searches.md)
- [600 nodes with container-platform lines](container-fleet.md)
- [600 nodes, one to a machine](one-core-fleet.md)
- [Getting to 600 nodes on separate machines](fleet-run.md)
- [Run every package under the race detector, real processes included](race-detector.md)
- [Suspected bugs that were left as they are](ruled-out.md)
- [What receipts and the new readings cost a search and a write](costs-of-0.4.0.md)
- [What a node gained in 0.5.0, and what it cost](costs-of-0.5.0.md)
- [What a node gained in 0.6.0, and what it cost](costs-of-0.6.0.md)
- [An independent check of the promises, before 0.6.0](promise-check.md)
- [Checking receipts with two models and the simulation](checking-receipts.md)
- [Statistics in the simulation and the fault tool](simulated-sums.md)
- [Generate accents, many programs, and pastes from anywhere](honest-generator.md)
- [CI runs its stages side by side, and tests real upgrades](ci.md)

## Designs that have been replaced

- [The layout: patterns and byte planes, grouped by level and statement](layout.md)
- [The index: a filter for each block, and sketches of patterns](index.md)
- [Counts come from what blocks remember, not from stored summaries](counts.md)
- [Deadlines and useful work in overload](overload.md)
- [Figures that were taken only with the first storage engine](first-engine-figures.md)
- [An expired copy makes way for a new one](expired-copies.md)
- [A copy that has not expired is not renewed](renewals.md)
- [A retry is bound to its first try](first-tries.md)
- [Why 0.3.3 reads lines as 0.3.2 does](sixth-reading.md)
- [Standbys: idle time spent on the tail](standbys.md)
