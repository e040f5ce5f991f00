# Journal

One entry for each key decision: what was decided, the problem, the options with their numbers, and what went wrong.
Figures here are of their time. [The docs](../README.md#documentation) have the current ones.

[rivals](rivals) has the code of designs that lost, as patches. Each bug has an entry too. [Bugs](bugs/README.md) lists them by state.

## Storage

- [A segment is searched where it lies](storage/engine.md)
- [Cache the checked pages that searches come back to](storage/page-cache.md)
- [What a search costs a node: vector passes, and remembering a query](storage/search-cost.md)
- [Count a field's values by number, once for a job](storage/value-numbers.md)
- [Share work between different queries, and keep the format](storage/shared-work.md)
- [Make the costliest queries cheaper, and keep the format](storage/costly-queries.md)
- [Pieces of IDs, and processors without AVX-512](storage/pieces-of-ids.md)
- [A segment is built with one scan of each value, and no table of IDs](storage/building.md)
- [A bulk load is built once, and a batch's repeats are found once](storage/ingest-cpu.md)
- [A merge takes groups and streams as they are, and a check reads whole columns](storage/split-merge.md)
- [The index of the text is built eight words at a time](storage/vector-index.md)
- [A merge copies its groups' columns, and every line is still built twice](storage/building-less.md)
- [Writing stands aside for a short rush of searches](storage/replays.md)
- [What background work adds to a shard's waits](storage/background-tail.md)
- [Pieces of words are found in the vocabulary, and expressions by an automaton over patterns](storage/matching.md)
- [Phrases are found by a filter of joints, and stack frames by their own postings](storage/joints.md)
- [A frequent word's postings are divided by the text around it](storage/contexts.md)
- [The index has each word's place, in runs of strings](storage/places.md)
- [Match text as it is stored, and search an array before parsing it](storage/matching-without-folding.md)
- [Rank forms of query by cost, and fix the worst](storage/forms-of-query.md)
- [What a job costs a node beside matching its text](storage/node-roofline.md)
- [Pass over groups, and count only what has changed](storage/flat-profile.md)
- [Narrow the streams' codes, and keep costly leaves](storage/two-shards-one-cache.md)
- [Field names are merged as sorted lists, cached by the half minute, and sent only when they change](storage/field-names.md)
- [Day-old segments are compressed, not rebuilt](storage/dense.md)
- [Old segments are converted a full piece at a time, and searched in small parts until then](storage/converting.md)
- [How a node runs long searches](storage/long-searches.md)
- [Hours and days](storage/days.md)
- [A yield that does not sleep](storage/yield.md)
- [Nodes report their queues](storage/fleet-overload.md)
- [Fourteen days of segments on one node](storage/fourteen-days.md)
- [One log file is the store's only commit point](storage/store.md)
- [Every replica builds its own segments](storage/who-builds.md)
- [Rebuilding a replica from whole segments](storage/rebuild.md)
- [When members collect garbage](storage/collector.md)
- [A long match pauses where it is](storage/cancelling.md)
- [A later copy of a batch replaces an earlier one](storage/batch-index.md)

## Searching

- [Rounds, watermarks and the fan-out](searching/merge.md)
- [The first credit, and how it grows](searching/credit.md)
- [An export asks the shards whose lines come next](searching/exports.md)
- [A remote client's export is compressed on four cores](searching/remote-exports.md)
- [One request a shard, sized from the shard's own histogram](searching/overview.md)
- [One round, and fewer bytes](searching/first-round-bytes.md)
- [Build fewer of a page's lines, and wait for them together](searching/page-lines.md)
- [Visit fewer segments, and keep what is worth most](searching/ordinary-job.md)
- [Ask for huge pages, and keep them whole](searching/huge-pages.md)
- [What a new query costs beside its matching](searching/new-query.md)
- [First touches, and short numbers](searching/first-touch.md)
- [Lend spare memory to the cache, build no line for nothing, and hedge sooner](searching/spare-cache.md)
- [Fewer trips in a row](searching/early-start.md)
- [600 shards on real processes, and relays that sum or merge](searching/six-hundred-shards.md)
- [600 node processes, second rounds, and an export's one goroutine](searching/six-hundred-nodes.md)
- [Why 480 machines moved twice the bytes that we predicted](searching/stragglers-and-lulls.md)
- [Replies are compressed as zstd or gzip](searching/compressed-replies.md)
- [When to hedge](searching/hedging.md)
- [Race the last shards, and delete standbys](searching/races.md)
- [Why a lost zone cost two thirds of the capacity](searching/following-the-mean.md)
- [Packets under load](searching/packets-under-load.md)
- [A job's last milliseconds](searching/last-milliseconds.md)
- [Why a fifth of calm jobs took a second round](searching/reach-on-real-batches.md)
- [A diverted batch costs no second round, and seldom has two copies](searching/first-round-diversions.md)
- [Second rounds, counted by their cause](searching/second-rounds.md)
- [Asking once for equal searches](searching/equal-calls.md)
- [What a repeated question costs a node](searching/repeats.md)
- [What a shard costs a gateway](searching/gateway-costs.md)
- [Hedges that cannot win, and slow machines](searching/slow-groups.md)
- [Sick machines: slow gateways, quarantined nodes, and which replica is asked first](searching/sick-machines.md)
- [Relays between machines](searching/tree.md)
- [A relay on each machine](searching/relay.md)
- [No step of an answer waits for the slowest shard](searching/bystanders.md)
- [A past outage's batches are counted as ordinary ones](searching/diverted-counts.md)
- [The top values of a field like an ID](searching/top-values.md)
- [End an export where a shard stops](searching/partial-exports.md)
- [Following a shard that has no single log](searching/tail.md)
- [Tails search new batches where they are stored](searching/many-tails.md)
- [A gateway's tails share one poll](searching/shared-polls.md)
- [One design for admission](searching/admission.md)
- [Charge bytes before taking them, and meter all work](searching/charge-first.md)
- [Admit by cost](searching/admit-by-cost.md)
- [Nodes measure callers, and light ones go first](searching/fair-callers.md)
- [A rush meets no merge, and the slowest group's queue stays short](searching/rushes.md)
- [A passing queue holds no search back](searching/passing-queues.md)
- [Dividing a shard's searches among uneven machines](searching/balance.md)
- [Why jobs were refused beside idle machines](searching/busy-groups.md)
- [What a lost zone and a hedge cost](searching/cold-replicas.md)
- [Warm a restarted node by reading in order](searching/warming.md)

## Queries

- [What an index may assume about a query](queries/query-language.md)
- [What a query matches](queries/query-matching.md)
- [Hints from stored lines come from probes after the answer](queries/hints-from-data.md)
- [Statistics ride on the count](queries/statistics.md)
- [Statistics work once for many lines](queries/statistics-speed.md)
- [Statistics are merged page by page](queries/statistics-pages.md)
- [Rankings settle ties on the nodes, and bound sums by partition](queries/statistics-rankings.md)
- [Statistics take groups from streams, and values in bulk](queries/statistics-bulk.md)
- [A gateway sums counts, statistics and patterns in one kind of table](queries/statistics-one-table.md)
- [One way to sum](queries/one-way-to-sum.md)
- [A remote cluster is one more source](queries/several-clusters.md)
- [The link to a remote cluster](queries/links-to-remotes.md)
- [What people see of several clusters](queries/several-clusters-for-people.md)
- [How a cluster answers another](queries/answering-another-cluster.md)
- [Testing tails that span clusters](queries/testing-spanning-tails.md)
- [A line's template is its own, and the gateway folds templates into patterns](queries/patterns.md)
- [A plan on the wire](queries/query-plan.md)
- [Stages that finish a question](queries/stages.md)
- [From a row to its lines, datasets as groups, and saved searches](queries/tables-and-saved-searches.md)
- [LogQL on our own plans](queries/logql.md)
- [The text of a line that was pushed](queries/pushed-text.md)
- [The labels of a line that was pushed](queries/pushed-labels.md)
- [Queries with two readings](queries/ambiguous-queries.md)
- [Unknown parameters](queries/unknown-parameters.md)
- [A client's gateways are of one cluster](queries/one-cluster-per-client.md)

## Taking lines in

- [Decoding senders' requests](ingest/decoders.md)
- [One line parser, applied at the gateway](ingest/line-parser.md)
- [What a record means](ingest/record-rules.md)
- [Reading a line costs no more than it did at b2e3646](ingest/decode-cost.md)
- [Where a keyed request is cut](ingest/keyed-cut.md)
- [Retries from senders that have no key](ingest/refusals.md)
- [Arrival by the nodes' clocks, and asking before deleting](ingest/arrival.md)
- [Packets on the way to an acknowledgement](ingest/packets.md)
- [Exactly once from a file](ingest/ship.md)
- [Record every file, and never merge two on their text alone](ingest/ship-files-and-copies.md)
- [A rate for each token](ingest/token-rates.md)
- [A request with precise times is its own key](ingest/own-keys.md)
- [A key never changes how a body is read](ingest/one-reading.md)
- [A doubtful reading needs support from outside its line](ingest/doubtful-readings.md)
- [A waiting line keeps its destination](ingest/ship-destinations.md)
- [Skip a lasting copy only if it is dated, and mark what was cut](ingest/ship-dated-text.md)
- [A receipt records what a request's first try decided](ingest/retry-receipts.md)
- [Keeping receipts beside the lines](ingest/keeping-receipts.md)
- [Rules fail safe](ingest/rules-fail-safe.md)
- [Masks ask where a field was read from](ingest/masks-follow-origins.md)
- [One order of precedence](ingest/precedence.md)
- [`ship` guesses less](ingest/ship-guesses-less.md)
- [What a line costs on its way in](ingest/a-lines-path.md)
- [A quota, when one request has lines for several datasets](ingest/quotas-of-mixed-requests.md)
- [Rules that sample lines and remove fields](ingest/sampling-and-removal.md)
- [Where slow acknowledgements wait](ingest/slow-acknowledgements.md)

## Replication and control

- [Replication with no leader, and what the model found](cluster/replication.md)
- [The barrier against read leases](cluster/read-leases.md)
- [Everybody keeps marks, and a replica that lacks one is lost](cluster/rollbacks.md)
- [A proof keeps its peers' histories, and checks late evidence against them](cluster/late-evidence.md)
- [A replica stores its proofs, and tells them to those that copy it](cluster/remembered-proofs.md)
- [Members pull from given-up nodes, and only an operator ends a doubt](cluster/accepted-loss.md)
- [Who is answering](cluster/identity.md)
- [A proof beside a disk that stores nothing](cluster/proof-beside-a-full-disk.md)
- [Slow, full and unreliable nodes](cluster/slow-and-full-disks.md)
- [Control](cluster/control.md)
- [A gateway that sees a newer epoch asks every node for the map](cluster/stale-gateway-map.md)
- [Whose word drops a member](cluster/silent-members.md)
- [Telling a restart from an old disk](cluster/receipts.md)
- [A planned move with no pair in it](cluster/swap.md)
- [Letting the second fault choose how a shrink ends](cluster/deferred-commit.md)
- [Placement](cluster/placement.md)
- [Six peers for each node](cluster/six-peers.md)
- [What a recovered control may do](cluster/recovered-settings.md)
- [The transport between members](cluster/transport.md)
- [Credentials](cluster/credentials.md)
- [A delete is a list of line IDs that every node keeps](cluster/deleting.md)
- [Old deletes are folded into volumes, and never forgotten](cluster/delete-volumes.md)
- [Adding shards without moving a line](cluster/adding-shards.md)
- [Growing from 3 nodes to 30, its model, and a line's size](cluster/growing-to-thirty.md)
- [Growths that stood still, and answers that were needlessly partial](cluster/stalls-and-partial-answers.md)
- [A gateway goes by its settings only under a lease](cluster/leases.md)
- [A gateway stores its marks](cluster/stored-marks.md)
- [The map lists the gateways, and two rare events wait for them](cluster/listed-gateways.md)
- [A controller leaves what it knows in the other members' memory](cluster/legacy.md)
- [A delete keeps its query](cluster/delete-rules.md)
- [One lock on restores](cluster/restore-lock.md)
- [Restoring only into an empty cluster or dataset](cluster/restore.md)
- [One kind of setting, and one cluster version](cluster/settings.md)
- [A dataset is a property of the batch](cluster/datasets.md)
- [Rules at ingest, and retries that cross a change](cluster/ingest-rules.md)
- [An archive that the replicas do not adopt](cluster/archive.md)
- [Cold lines: one boundary, and the replica's own copy wins](cluster/cold.md)
- [One archive and one history](cluster/one-history.md)
- [The archive at full size: 70,000 segments, and building by column](cluster/archive-at-size.md)
- [A doubt has a kind](cluster/doubt-kinds.md)
- [A floor for cluster versions](cluster/version-floor.md)
- [The wait for a third copy runs from the failure](cluster/wait-from-the-failure.md)
- [Answering with a zone down and one more node away](cluster/zone-and-a-node.md)
- [Arbiters as built: control, writes and counts](cluster/arbiters-in-control.md)
- [Rebuilding a zone's replicas beside the searches](cluster/gentle-copies.md)
- [Forming 2,000 nodes, and losing a zone of them](cluster/two-thousand-nodes.md)

## The page, agents and access

- [The web page](interfaces/page.md)
- [One range for an answer, and the gateway spells filters](interfaces/page-one-range.md)
- [The audit, and how a proxy proves itself](interfaces/audit.md)
- [Roles, and a sign-in that needs nobody once it is made](interfaces/sign-in.md)
- [Alert rules that outlive their gateway](interfaces/alert-rules.md)
- [Observe every run in order, and record a notice before sending it](interfaces/alert-order-and-notices.md)
- [A rule's labels are part of its alerts, and each Alertmanager is a receiver of its own](interfaces/alert-routing.md)
- [A click takes its number along](interfaces/page-clicks.md)
- [Live begins at the press, by rewinding the tail](interfaces/live-rewinds.md)
- [Tools for agents](interfaces/agents.md)
- [Kubernetes](interfaces/kubernetes.md)

## Testing and measuring

- [What the fixes of 0.3.1 cost a search and a write](testing/costs-of-0.3.1.md), [those of 0.3.2](testing/costs-of-0.3.2.md), and [those of 0.3.3](testing/costs-of-0.3.3.md)
- [End losses by their causes, and specify what cannot be decided](testing/losses-by-cause.md)
- [The quick tests make fewer random trials](testing/quick-tests.md)
- [One meaning for each word](testing/one-word-each.md)
- [Simulating the real code, goroutines included](testing/simulation.md)
- [The node and the simulation share their hosting, and the checkers share little](testing/one-host.md)
- [A hundred thousand fresh seeds, and the 14 that failed](testing/hundred-thousand-seeds.md)
- [Checking the promises on real processes](testing/fault-testing.md)
- [Read the scheduler before blaming a busy machine](testing/crowded-runs.md)
- [Make weakened tests strict again](testing/strict-again.md)
- [Checking every answer over two billion lines](testing/oracle.md)
- [Measure four shapes, new queries and the whole page](testing/workload.md)
- [The baseline](testing/baseline.md)
- [A node, measured against its goals and the last release](testing/node-results.md)
- [A node, measured again after the work on speed](testing/node-remeasured.md)
- [Where a job waits](testing/critical-path.md)
- [Thirty machines, traced](testing/thirty-machines.md)
- [480 machines of two cores](testing/large-fleet.md)
- [Where the time goes on the full fleet](testing/where-the-time-goes.md)
- [The figures of release 0.2.0](testing/figures-0.2.0.md)
- [What the archive costs the main job](testing/archive-beside-searches.md)
- [600 nodes with container-platform lines](testing/container-fleet.md)
- [600 nodes, one to a machine](testing/one-core-fleet.md)
- [Getting to 600 nodes on separate machines](testing/fleet-run.md)
- [Run every package under the race detector, real processes included](testing/race-detector.md)
- [Suspected bugs that were left as they are](testing/ruled-out.md)
- [What receipts and the new readings cost a search and a write](testing/costs-of-0.4.0.md)
- [What a node gained in 0.5.0, and what it cost](testing/costs-of-0.5.0.md)
- [What a node gained in 0.6.0, and what it cost](testing/costs-of-0.6.0.md)
- [What a node gained in 0.7.0, and what it cost](testing/costs-of-0.7.0.md)
- [An independent check of the promises, before 0.6.0](testing/promise-check.md)
- [An independent check of the promises, before 0.7.0](testing/promise-check-0.7.0.md)
- [Checking receipts with two models and the simulation](testing/checking-receipts.md)
- [Statistics in the simulation and the fault tool](testing/simulated-sums.md)
- [Generate accents, many programs, and pastes from anywhere](testing/honest-generator.md)
- [CI runs its stages side by side, and tests real upgrades](testing/ci.md)

## Designs that have been replaced

- [The layout: patterns and byte planes, grouped by level and statement](replaced/layout.md)
- [The index: a filter for each block, and sketches of patterns](replaced/index.md)
- [Counts come from what blocks remember, not from stored summaries](replaced/counts.md)
- [Deadlines and useful work in overload](replaced/overload.md)
- [Figures that were taken only with the first storage engine](replaced/first-engine-figures.md)
- [An expired copy makes way for a new one](replaced/expired-copies.md)
- [A copy that has not expired is not renewed](replaced/renewals.md)
- [A retry is bound to its first try](replaced/first-tries.md)
- [Why 0.3.3 reads lines as 0.3.2 does](replaced/sixth-reading.md)
- [Standbys: idle time spent on the tail](replaced/standbys.md)
