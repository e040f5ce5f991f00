# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.
`go generate ./internal/testing/known` writes this list from the entries.

## Open

- [A client with a token can pass a port's memory with half-sent HTTP/2 headers](bug-admitted-http2-headers-are-undercounted.md)
- [A busy tail leaves out late lines around an outage or a loss, with a gap](bug-busy-tail-skips-late-lines.md)
- [A change of rules beside a missing shard refuses keyed writes](bug-change-beside-missing-shard-stops-diverting.md)
- [A running node that goes back can void another node's earlier repair](bug-charge-mixes-old-and-new-marks.md)
- [Cold lines cannot be given up with a store that never answers](bug-dead-store-with-cold-lines-cannot-be-left.md)
- [A stolen `gateway.pem` stays valid after `credentials revoke`, if an earlier release made it or the client is Java](bug-earlier-gateway-certificate-outlives-revoke.md)
- [A page of over 16 MiB lists every shard as missing if lines leave it](bug-large-page-misses-every-shard.md)
- [Late evidence of old disks strands a shard that has every line](bug-late-evidence-strands.md)
- [Costly searches over many hours do not finish in 2 s](bug-long-searches-run-out-of-time.md)
- [A node that dies just at a change of rules holds keyed writes, if control stops too](bug-node-dies-at-a-change.md)
- [Two recoveries of control from one old map can give two nodes one ID](bug-second-recovery-reuses-an-id.md)
- [`ship` reports the loss of an empty log under logrotate's `renamecopy`](bug-ship-reports-loss-of-copied-empty-log.md)
- [Beside a sender whose clock is ahead, a tail leaves out lines that are on time, with a gap](bug-tail-skips-beside-wrong-clock.md)

## Cannot be fixed

- [Members that are cut off from control go on honouring a revoked token](bug-cut-off-member-honours-revoked-token.md)
- [After a zone dies, shards stay on two copies for 15 minutes](bug-dead-zone-waits.md)
- [A pair that has no arbiter is missing while either member is away](bug-pair-needs-both.md)
- [With uneven zones, losing one can take two replicas of a shard](bug-small-zone-is-left-out.md)
- [With one node dead and another's clock wrong, a new gateway refuses relative ranges](bug-two-clocks-that-differ.md)
- [After an upgrade, lines outlive a retention that was raised under 0.1.0](bug-upgrade-after-a-raised-retention.md)

## Not reproduced

- [A cluster of three once did not form](bug-cluster-once-did-not-form.md)
- [A control member once died of a signal as it started](bug-control-once-died-at-its-start.md)
- [A gateway of 0.3.0 once did not stop](bug-gateway-once-did-not-stop.md)
- [A gateway once vanished, about when the settings first changed](bug-gateway-once-vanished.md)
- [Two long stalls on a crowded machine were never explained](bug-unexplained-stalls.md)

## Undecidable

- [Times in `CST` or `IST` are stored hours off](bug-ambiguous-zone-is-utc.md)
- [A search that comes before the evidence of a rollback is complete without saved lines](bug-answer-before-evidence.md)
- [A damaged copy counts as good for up to a day](bug-damage-found-late.md)
- [A shard with one dead node and one disk that stores nothing is not moved to empty nodes](bug-dead-beside-a-disk-that-stores-nothing.md)
- [A syslog file's host and a message's first word can look alike](bug-host-and-first-word-look-alike.md)
- [A killed `ship` cannot go on with a zstd, xz, bzip2 or tar stream that its disk had no room for](bug-killed-ship-loses-stream-larger-than-disk.md)
- [Some lines' times and bounds cannot be known](bug-lines-with-two-histories.md)
- [A logger that is named like a level, and stands before the level, is taken for it](bug-logger-and-level-look-alike.md)
- [A retry of a request that an earlier release misread, or gave no key, can bring back a deleted line](bug-misread-request-undoes-delete.md)
- [If most nodes' clocks are wrong, "the last 30 minutes" are other minutes](bug-most-clocks-wrong.md)
- [A loss of power takes a pipe's last lines](bug-power-loss-empties-a-pipe.md)
- [A retry is stored twice if all its times lie just after a whole second](bug-precise-retry-is-stored-twice.md)
- [Prose that has the shape of a header gives a plain line a wrong time](bug-prose-looks-like-a-header.md)
- [A machine that reboots just after another has died leaves their shards missing](bug-reboot-beside-dead-peer.md)
- [A retry is stored twice if the gateway that knows of its first try is out of reach](bug-refusal-is-out-of-reach.md)
- [A removed gateway that starts beyond a cut within a minute answers without newer lines](bug-removed-gateway-restarts-with-standing.md)
- [A request with no key is stored twice if its reply is lost](bug-retry-after-a-lost-reply.md)
- [Two disks that go back unseen give a complete answer without saved lines](bug-rollback-without-witness.md)
- [A round date in a logged object moves a line that has only a clock](bug-round-payload-date-moves-a-line.md)
- [Only clocks order two confirmed changes of a setting that no disk has both seen](bug-settings-whose-majorities-do-not-meet.md)
- [`ship` cannot tell whether a log that left no copy had unread lines](bug-ship-cannot-see-unread-lines.md)
- [`ship` cannot always tell that a log was overwritten with the same bytes](bug-ship-cannot-tell-a-refill.md)
- [`ship` repeats a copy that leaves the same files as new lines would](bug-ship-cannot-tell-some-copies.md)
- [`ship` sends a file that only looks like a generation](bug-ship-cannot-tell-some-strangers.md)
- [A new writer's text after an unfinished packed stream adds garbled lines](bug-ship-garbles-text-after-unfinished-stream.md)
- [A named pipe that is kept open can change its writer while `ship` is down](bug-ship-joins-writers-of-kept-pipe.md)
- [`ship` loses a crash loop's lines under `copytruncate`](bug-ship-loses-refilled-crash-loop.md)
- [`ship` does not read a directory that came and went before it looked](bug-ship-loses-unseen-directory.md)
- [`ship` repeats a generation if its directory is copied between two unseen rotations](bug-ship-repeats-copy-between-rotations.md)
- [`ship` repeats a log that is fetched over itself](bug-ship-repeats-log-fetched-over-itself.md)
- [`ship` repeats the kept lines of a log that is trimmed at its head](bug-ship-repeats-trimmed-log.md)
- [`ship` skips a new numbered log that repeats its neighbour](bug-ship-skips-new-numbered-twin.md)
- [`ship` stores a line as two at every `copytruncate` of a buffered log](bug-ship-tears-line-at-truncation.md)
- [A stop tears a pipe's line if its writer pauses inside it](bug-stopped-ship-tears-paused-line.md)
- [Two disks lose a line, only one is noticed, and the answer is complete](bug-two-rollbacks-look-like-one.md)

## Fixed

- [`accept-loss` is not offered when it is needed, or is needed when nothing is lost](bug-accept-loss-withheld-or-needless.md)
- [One accepted loss covered a later one of the archive](bug-accepted-loss-covers-later-rewind.md)
- [An access log's size was taken for its status](bug-access-log-size-is-taken-for-status.md)
- [Adding a filter to a query with stages can change what the query means](bug-added-filter-changes-stages.md)
- [An address with a port or a full stop, after a syslog clock, is read as the year 2001](bug-address-with-a-port-is-a-year.md)
- [An admin request's text after its first JSON object is ignored, and audited](bug-admin-ignores-a-second-request.md)
- [A delete that names two queries removes the lines of the second](bug-admin-takes-the-last-of-two.md)
- [A delete that a restore brings removes the cluster's expired lines, and keeps them out of later restores](bug-adopted-delete-takes-a-horizon.md)
- [A retry whose lines are dated ahead is stored twice after a change of the rules](bug-ahead-dated-retry-crosses-rules.md)
- [A rule makes up its runs before the senders have retried](bug-alert-catch-up-outruns-shipper.md)
- [An edit that shortens a rule's range leaves some time unseen](bug-alert-edit-leaves-unseen-time.md)
- [An edit runs a rule in the past, and resolves its alert](bug-alert-edit-resolves-falsely.md)
- [An edit, or a long outage, forgets all missed runs](bug-alert-forgets-missed-ranges.md)
- [An alert rule could leave time between its runs' ranges](bug-alert-misses-lines-between-runs.md)
- [A new webhook is not told of firing alerts](bug-alert-new-webhook-is-not-told.md)
- [Refused notices hold up a rule's others](bug-alert-refused-notices-hold-up-others.md)
- [A rule goes on while its lines are refused](bug-alert-runs-while-lines-are-refused.md)
- [After a short outage, a rule runs before the senders have retried](bug-alert-short-outage-outruns-shipper.md)
- [After an outage a rule skips most of its runs](bug-alert-skips-missed-runs.md)
- [One machine's reboot loses every alert's state](bug-alert-state-lost-with-controller.md)
- [One range that cannot be answered blinds a rule](bug-alert-sticks-on-a-past-range.md)
- [After a takeover a webhook's last notice stays wrong](bug-alert-takeover-leaves-webhook-wrong.md)
- [A woken gateway makes an alert fire with no notice](bug-alert-woken-gateway-swallows-notice.md)
- [If every clock jumps ahead, retention deletes lines early](bug-all-clocks-jump-ahead.md)
- [Three forms of stuck text and backslashes still ran](bug-ambiguous-forms-still-run.md)
- [Any change beside a missing shard stops all ingest with keys](bug-any-change-beside-missing-shard-stops-ingest.md)
- [An `apply` with an unchanged archive makes cold reads partial](bug-apply-breaks-cold-reads.md)
- [`apply` let an empty archive replace one with cold lines](bug-apply-drops-archive-with-cold-lines.md)
- [While a shard waits to recover, `apply` takes a stale copy, or no archive](bug-apply-leaves-archive-during-recovery.md)
- [A delete's record was given up although the archive had it](bug-archived-delete-is-given-up.md)
- [An OTLP attribute moved a line to another service](bug-attribute-moves-line-to-another-service.md)
- [The audit says that a patterns reply had no log lines](bug-audit-omits-pattern-samples.md)
- [A shard stays in two zones after a zone's only node returns slow or unreliable](bug-avoided-node-keeps-shard-in-two-zones.md)
- [After the clocks go back, a chart labels each day with the day before](bug-axis-dates-are-a-day-early.md)
- [A backlog waits for cold lines, after any change](bug-backlog-waits-for-cold-lines.md)
- [Backups with a hole between them pass `--check`](bug-backup-chain-with-hole.md)
- [A backup hid a loss that nobody had acknowledged](bug-backup-hides-accepted-loss.md)
- [A backup never ended while cold segments expired](bug-backup-never-ends-beside-cold-expiry.md)
- [Two parts of a backup in one directory both succeed, and half the lines are gone](bug-backup-parts-share-a-directory.md)
- [Six parts of a backup starve each other, and all fail](bug-backup-parts-starve.md)
- [`backup s3://bucket/x` succeeds, and writes to a local folder](bug-backup-to-a-url.md)
- [A backup to `10.0.0.5:/backups` goes to a local folder of that name](bug-backup-to-an-address.md)
- [A backup's total has a stray's lines twice](bug-backup-total-counts-strays-twice.md)
- [After repairs, both sides of a cut have a quorum](bug-both-sides-of-cut-have-quorum.md)
- [A `_bulk` retry is stored twice if the sender batches it differently](bug-bulk-retry-rebatched.md)
- [A `_bulk` retry with IDs is stored twice if a document mentions another date](bug-bulk-with-ids-stored-twice.md)
- [A tail that is refused as busy exits 1, and not 4](bug-busy-tail-exits-1.md)
- [A syslog file's lines lose a host whose name has a capital](bug-capitalised-host-is-lost.md)
- [A RELP sender that waits over 90 s for its rate has messages stored twice](bug-capped-relp-is-saved-late.md)
- [A capped rsyslog with a large backlog has RELP messages stored twice](bug-capped-rsyslog-blocked-in-a-write.md)
- [Syslog senders that are over their rate hold the memory that other senders need](bug-capped-syslog-holds-memory.md)
- [A replica that catches up on large batches kills both of its peers](bug-catch-up-kills-peers.md)
- [A chain of backups erased lines that were sent after a delete](bug-chain-erases-lines-sent-after-delete.md)
- [A chain of backups lacks the lines of a gateway that was frozen](bug-chain-misses-lines-of-woken-gateway.md)
- [A chain of backups brought back a removed dataset](bug-chain-revives-removed-dataset.md)
- [A change beside a dead node holds keyed requests while control is down](bug-change-beside-dead-node-needs-control.md)
- [`restore --check` says nothing of a missing part, or of lines that expired between two backups](bug-check-misses-two-holes.md)
- [A gateway that restarts cleanly is partial while control and a node are down](bug-clean-gateway-restart-loses-standing.md)
- [A click made a query that was refused](bug-click-after-backslash-is-refused.md)
- [Beside frozen gateways, a read passes its timeout by many seconds](bug-client-outwaits-its-timeout.md)
- [One host a year ahead makes searches partial and rebuilds slow](bug-clock-a-year-ahead.md)
- [A line loses its only date, if the object that has it has no message or level](bug-clock-head-loses-its-date.md)
- [If every clock jumps ahead while control is down, retention deletes lines early](bug-clocks-jump-unseen.md)
- [A cloned node keeps outdating the real one, and `status --wait` passes](bug-clone-takes-a-running-nodes-place.md)
- [A store that spoils one request in ten makes every large cold search partial](bug-cold-read-waits-for-one-request.md)
- [A resend of cold lines is stored twice if the rules have changed](bug-cold-resend-across-rules.md)
- [With the documented configuration, the Collector drops a backlog of long lines](bug-collector-drops-a-backlog.md)
- [Each chunk of a large request is judged alone for whose it is](bug-conflict-saves-part.md)
- [`ship` stores a container's lines hours or decades from the runtime's time](bug-container-lines-get-wrong-times.md)
- [`search -C` takes 42 s against a timeout of 2 s](bug-context-ignores-deadline.md)
- [`search -C` with a stage finds no neighbours](bug-context-ignores-stages.md)
- [Context leaves out a line that is exactly one window later](bug-context-misses-the-window-end.md)
- [`search -C` finds no neighbours, or fails, for an odd host](bug-context-of-odd-values.md)
- [On a full disk a control member discards its data, and restarts in a loop](bug-control-discards-its-data-on-a-full-disk.md)
- [A control member that started with no free inodes discards its data once it has room](bug-control-drops-data-after-a-failed-start.md)
- [After control loses its data, intact nodes exit as "removed"](bug-control-reuses-node-ids.md)
- [Three tests of control fail on a slow disk](bug-control-tests-need-a-quick-disk.md)
- [After shards are added, one node's death makes repair fill every other disk](bug-copy-after-growth-fills-disks.md)
- [After an outage, one slow shard makes a count lose the healthy ones](bug-count-beside-slow-shard.md)
- [After an outage, a count by a field with many values stayed partial on a healthy cluster](bug-count-fails-after-outage.md)
- [A count of 172,800 steps was refused as having over 200,000](bug-count-refused-under-limit.md)
- [A count is too low once a diverted batch has changed its home](bug-count-remembers-a-former-home.md)
- [After a crash loop of a whole shard, a busy tail goes on leaving out late lines](bug-crash-loop-blinds-a-tail.md)
- [`level:critical` misses a line that was sent with that severity](bug-critical-misses-severity.md)
- [A peer's cursor skips lines after a restored virtual machine has restarted](bug-cursor-outlives-reverted-memory.md)
- [A diverted try is repeated across a change of the rules](bug-cut-gateway-diverts-retry-by-old-rules.md)
- [JSON that is cut inside a number gives a field with the wrong number](bug-cut-json-gives-cut-number.md)
- [A cut list of field names has a hole](bug-cut-names-have-a-hole.md)
- [A gateway that is cut off from the nodes makes the others refuse its `_bulk` retries](bug-cut-off-gateway-blocks-bulk.md)
- [A backup through a gateway that missed a restore lets a deleted secret come back](bug-cut-off-gateway-lacks-the-lineage.md)
- [A gateway and a replica that both missed a delete show its lines](bug-cut-off-gateway-shows-deleted-lines.md)
- [A table that lacks rows exits 0](bug-cut-table-exits-0.md)
- [Damage that a node finds as it starts can raise no alert](bug-damage-at-start-raises-no-alert.md)
- [A date inside a printed object or a quoted value moves its line](bug-date-in-a-value-moves-a-line.md)
- [A mentioned date moves a line that a runtime or a collector has just stamped](bug-date-member-moves-container-line.md)
- [Nodes that control does not reach hold keyed requests after a change](bug-deaf-node-refuses-writes-at-change.md)
- [A delete stops every search while the nodes are cut off from control](bug-delete-beside-cut-control-stops-searches.md)
- [A delete misses a pushed trace ID in base64](bug-delete-misses-base64-trace-id.md)
- [A delete misses lines that have just passed the retention](bug-delete-misses-expired-lines.md)
- [A delete leaves a secret that is the name of a field](bug-delete-misses-field-names.md)
- [A delete or a growth does not wait for nodes that 0.1.0 gave up](bug-delete-misses-nodes-given-up-before-an-upgrade.md)
- [A delete misses lines that are dated ahead or long ago](bug-delete-misses-other-times.md)
- [A delete took the dataset that its query seemed to spare](bug-delete-takes-excluded-dataset.md)
- [A given-up node brings back lines that a delete should have removed](bug-delete-undone-by-given-up-node.md)
- [A node whose folder is deleted confirms lines into the deleted log, and is never refilled](bug-deleted-folder.md)
- [A run of deletes keeps a dead node from being replaced](bug-deletes-hold-back-repair.md)
- [Another backup of an earlier cluster brings back an expired secret that was deleted](bug-differing-backup-brings-back-a-secret.md)
- [A lost disk that is put back later undoes a delete](bug-disk-put-back-after-a-loss.md)
- [A lost disk that is put back after shards were added doubles a count](bug-disk-put-back-doubles-a-count.md)
- [Two nodes that start once before their disks are mounted strand the shard](bug-disks-mounted-late.md)
- [A distant gateway's samples of the clocks wander, and a search lacks a line that was just saved](bug-distant-samples-wander.md)
- [Lines whose field names seldom repeat run every replica out of memory](bug-distinct-names-kill-nodes.md)
- [A precise retry whose first try was diverted is stored twice after a delete of other lines](bug-diverted-precise-retry-crosses-delete.md)
- [After a loss, answers about later times are complete without the lost lines](bug-doubt-misses-lines-dated-ahead.md)
- [Searches stay partial after the retention has passed a restore](bug-doubt-outlives-retention.md)
- [A drain moves a shard to nodes that still refuse searches](bug-drain-outruns-delete-records.md)
- [Switching off drained nodes stops the retention](bug-drained-nodes-stop-retention.md)
- [One dropped line of 1.5 MB killed a gateway](bug-dropped-long-line-kills-gateway.md)
- [A delete that only counts waits for a frozen gateway](bug-dry-delete-waits-for-frozen-gateway.md)
- [An attribute that holds a duration dates a record decades ago](bug-duration-beats-observed-time.md)
- [A duration named `timeSeconds` is rewritten](bug-duration-taken-for-split-time.md)
- [A threshold on a computed duration matched nothing](bug-duration-threshold-after-stats-finds-nothing.md)
- [An `accept-loss` for emptied nodes begins an unmounted archive anew](bug-early-accept-loss-begins-archive-anew.md)
- [After a drop rule has been edited 8 times, a keyed backlog takes a gateway's cores](bug-edited-drop-rule-stalls-backlog.md)
- [The Elasticsearch API confirms deletions and redactions that it does not do](bug-elasticsearch-stubs-confirm.md)
- [An election while most nodes are down hides a lone replica's lines](bug-election-hides-a-lone-replica.md)
- [Two empty replicas prove each other, and answer complete with no lines](bug-empty-partner-vouches-for-empty-disk.md)
- [Counts that have ended keep their memory on a busy node](bug-ended-counts-fill-nodes.md)
- [Nodes keep the plan of every tail that has ended](bug-ended-tails-fill-nodes.md)
- [Of equal unkeyed requests that are retried at two gateways at once, one can be stored twice](bug-equal-retries-race.md)
- [Statistics by a repeated stack trace kill every node](bug-error-loop-statistics-kill-all-nodes.md)
- [`level:error` missed errors from journald, Kubernetes and others](bug-errors-are-stored-under-other-levels.md)
- [A quoted query with `\"~0` in it is refused](bug-escaped-quote-ends-a-phrase.md)
- [Without credentials, etcd's port answers other web sites](bug-etcd-port-serves-any-site.md)
- [A resend shows twice beside its expired first try, once its alias has moved](bug-expired-retry-shows-twice-across-move.md)
- [A resend shows twice beside its expired first try](bug-expired-retry-shows-twice.md)
- [The test of expiring tokens fails by chance if the tail is slow to start](bug-expiry-test-races-its-token.md)
- [An export that stops early says that nothing can follow](bug-export-has-no-next.md)
- [Moving a wide line to another cluster drops all its fields](bug-export-import-drops-fields.md)
- [An expression with two numbers that start alike misses lines](bug-expression-with-two-like-numbers.md)
- [Control gives replicas to a disk that still fails](bug-failing-disk-gets-replicas-back.md)
- [A replica whose disk has failed says that it is busy, and writes are not diverted](bug-failing-laggard-says-busy.md)
- [A test of diversion fails about once in a hundred runs](bug-fake-link-wakes-no-call.md)
- [A precise retry is stored twice across a delete, if its first try is hard to find](bug-far-first-try-crosses-delete.md)
- [A keyed retry with a far time in a message brings back a deleted line after an upgrade](bug-far-time-retry-undoes-delete.md)
- [A request's first batch can hide that it is another sender's](bug-first-batch-hides-other-sender.md)
- [The first machine to boot sets the time, though its clock is wrong](bug-first-machine-up-sets-the-time.md)
- [The first rule reorders an upload that is being saved](bug-first-rule-reorders-large-upload.md)
- [A request that is saved as the cluster version rises can be stored twice](bug-first-try-at-a-change-doubles-after-upgrade.md)
- [A retry across a change is stored twice if its first try is out of sight](bug-first-try-on-a-dropped-node.md)
- [A message's first word becomes the line's host](bug-first-word-is-the-host.md)
- [A flush failed on a segment that a peer had just replaced](bug-flush-fails-on-replaced-segment.md)
- [A flush passed a damaged copy that an earlier release had written](bug-flush-passes-copy-from-before-upgrade.md)
- [`flush` passed an archive that `recover` could not use](bug-flush-passes-unrecoverable-archive.md)
- [A misplaced shard folder spreads foreign lines to all three copies](bug-foreign-replica-spreads.md)
- [After control loses its data, a node that stays away can lose its ID](bug-forgotten-node-loses-its-id.md)
- [A controller that was frozen can commit a shrink that has since been undone](bug-frozen-controller-commits.md)
- [An HTTP/2 reader that stops reading is never cut off](bug-frozen-http2-reader-keeps-memory.md)
- [With two datasets, a full disk never freed its expired lines](bug-full-disk-keeps-expired-datasets.md)
- [Two full disks leave a shard unwritable for good, beside empty nodes](bug-full-disk-stores-no-epoch.md)
- [Writes do not resume after two disks fill, though there is room again](bug-full-disks-block-writes.md)
- [A full store could not erase a delete](bug-full-store-cannot-erase.md)
- [A full store was sent a segment every 3 seconds](bug-full-store-is-retried-heavily.md)
- [A full store never dropped its expired lines](bug-full-store-keeps-expired-lines.md)
- [Bytes that were garbled on their way from the store failed a later search](bug-garbled-download-fails-a-later-search.md)
- [A gateway that is a second behind leaves just-saved lines out of "the last 30 minutes"](bug-gateway-a-second-behind.md)
- [After `accept-loss`, a gateway beyond a cut answers without the newer lines](bug-gateway-beyond-a-cut.md)
- [A stolen `gateway.pem` stays valid after `credentials revoke`](bug-gateway-certificate-outlives-revoke.md)
- [A gateway splits a printed list into backdated lines](bug-gateway-splits-printed-list.md)
- [Five legal queries keep a gateway busy far past their deadline](bug-gateway-work-passes-deadline.md)
- [An archive whose store is gone for good cannot be replaced](bug-given-up-archive-cannot-be-replaced.md)
- [Erased lines came back as blank ones once their delete was given up](bug-given-up-delete-shows-blank-lines.md)
- [After an archive's history was given up, answers lacked lines that it still had](bug-given-up-history-hides-kept-lines.md)
- [A given-up node is released with sound lines in a file that it had set aside](bug-given-up-node-retired-too-soon.md)
- [Lines saved beyond a cut are deleted after `accept-loss`](bug-given-up-nodes-delete-lines.md)
- [A gateway that connects quickly never greets a node, and rebooted replicas wait for it](bug-greeting-is-skipped.md)
- [Adding shards repeated retried lines that were dated ahead](bug-growth-repeats-lines-dated-ahead.md)
- [OTLP over gRPC is refused if it is compressed with `snappy`](bug-grpc-snappy-is-refused.md)
- [Beside a dead machine, a gateway dates lines by its own wrong clock, and a retention deletes them](bug-guessed-time-deletes-new-lines.md)
- [A gateway went on refusing reads for 250 ms after a cut](bug-healed-gateway-goes-by-old-echoes.md)
- [An answer was partial just after the cluster was healthy again](bug-healthy-cluster-answers-without-standing.md)
- [Hedges triple the load on a slow group of replicas, for good](bug-hedges-bury-slow-group.md)
- [A flood of held HTTP/2 uploads takes a gateway past 1 GiB](bug-held-http2-flood-memory.md)
- [A masked label gets its value back from an equal field](bug-hidden-label-is-unmasked-again.md)
- [A word matches the hidden mark of a batch's sender](bug-hidden-mark-matches-words.md)
- [Lines from a host named `pm-web1` are stored 12 hours ahead](bug-host-named-pm.md)
- [A count of hot lines waits for the archive's store](bug-hot-count-waits-for-store.md)
- [With `hot`, beside a sender whose clock was ahead, a tail left out lines that were on time](bug-hot-makes-a-tail-skip.md)
- [Clients with no credentials can fill a gateway with half-sent HTTP/2 headers](bug-http2-headers-are-undercounted.md)
- [An HTTP/2 sender with a backlog stops for 8 s at a time, and so do searches on its connection](bug-http2-sender-deadlocks.md)
- [Hundreds of HTTP/2 connections with held uploads take a gateway past 1 GiB](bug-http2-windows-add-up.md)
- [A command that failed ran later, and deleted a newer dataset](bug-hung-directory-replays-old-apply.md)
- [A node whose writes hung was never replaced](bug-hung-disk-is-never-replaced.md)
- [A gateway whose disk hangs takes no new map, and honours revoked tokens](bug-hung-disk-stops-a-gateways-maps.md)
- [A test of a damaged segment paused a second node too soon](bug-hurt-disk-test-overlaps-two-faults.md)
- [`status` calls a cluster healthy whose disks are full, until a write is tried](bug-idle-full-disks-look-healthy.md)
- [One node's death strands a shard, if a gateway that has been idle searches just then](bug-idle-gateway-strands-a-shard.md)
- [Importing an export puts every dataset in `default`](bug-import-recipe-merges-datasets.md)
- [Several indented objects in one request are stored line by line](bug-indented-objects-are-fragments.md)
- [An Elasticsearch index name was cut at an escaped slash](bug-index-name-is-cut-at-escaped-slash.md)
- [A restore that stopped among its deletes is refused when it is run again](bug-interrupted-restore-is-refused.md)
- [A tail that is interrupted while behind exits 0](bug-interrupted-tail-hides-its-lag.md)
- [Invalid UTF-8 in a long message comes back changed](bug-invalid-utf8-comes-back-changed.md)
- [Invalid UTF-8 in a field's name comes back changed](bug-invalid-utf8-in-a-name.md)
- [Syslog from the host `2001:db8::17` is stored in the year 2001](bug-ipv6-host-is-a-year.md)
- [Behind a time, a JSON member's name was taken for the level](bug-json-member-is-taken-for-the-level.md)
- [After an overload, a gateway on a slow link cannot connect to control](bug-kept-notices-lock-gateway-out.md)
- [A change to parsing makes a keyed retry lose or repeat lines](bug-keyed-cut-moves.md)
- [A keyed request with several indented objects and a `sent_at` is stored line by line](bug-keyed-indented-objects-are-fragments.md)
- [A keyed request's lines take a far-off date from a message](bug-keyed-request-takes-a-future-date.md)
- [A keyed request's plain line may take a time from its message](bug-keyed-text-keeps-misread-times.md)
- [`kill -9` of `ship` loses lines of a long compressed or UTF-16 pipe](bug-killed-ship-loses-long-packed-pipe.md)
- [`kill -9` of `ship` loses lines that it has read from a pipe](bug-killed-ship-loses-piped-lines.md)
- [`kill -9` of `ship` can lose one read from a socket](bug-killed-ship-loses-socket-read.md)
- [A killed `ship` loses lines that it has unpacked from a large pipe](bug-killed-ship-loses-unpacked-lines.md)
- [A killed `ship` loses a read where files cannot be spliced or mapped](bug-killed-ship-loses-unspliced-read.md)
- [`kill -9` of `ship` tears the text of a named pipe whose writer stays](bug-killed-ship-tears-named-pipe.md)
- [klog lines that `ship` sends have no level](bug-klog-has-no-level.md)
- [A klog line with one pair had no field](bug-klog-line-with-one-pair-has-no-field.md)
- [One large machine's wrong clock makes a new retention delete new lines](bug-large-machine-sets-the-horizon.md)
- [Large replies close a link that other searches share](bug-large-replies-close-a-link.md)
- [A large sum names every shard as missing if one is dead](bug-large-sum-waits-for-dead-shard.md)
- [An object's last other copy could go while nobody knew it to be sound](bug-last-copy-goes-unchecked.md)
- [A restored virtual machine goes unnoticed once a gateway's last batch has expired](bug-last-mark-expires-first.md)
- [A removal that the store carries out late takes a cold segment](bug-late-delete-removes-segment.md)
- [A retry across the upgrade is stored twice if a rule goes by a newly read field](bug-late-pairs-double-retry-under-rules.md)
- [A node that pauses briefly moves "now", and a search lacks a line that was just saved](bug-late-reading-moves-now.md)
- [A retry that comes over half a retention late can strand a shard needlessly](bug-late-retry-strands.md)
- [A shard is missing beside two good replicas, if its hedges have just lost and its node then falls silent](bug-late-silence-is-not-raced.md)
- [An upload that landed after its timeout left deleted text in the store](bug-late-upload-outlasts-erasure.md)
- [After the clocks jump, "now" is the old time again if most nodes are heard late](bug-late-wakers-leave-stale-now.md)
- [Lines that were sent again just after their delete could stay hidden](bug-later-delete-stands-for-a-missing-one.md)
- [A later full backup hides a gap whose lines had expired](bug-later-full-backup-hides-a-gap.md)
- [The check for leaked goroutines fails by chance on the runtime's own](bug-leak-check-blames-the-runtime.md)
- [A rebuilt replica is taken for an old copy, and one more hurt disk strands the shard](bug-learner-refutes-a-repair.md)
- [`level:warning` finds no line that was sent with that level](bug-level-as-sent-finds-nothing.md)
- [`level>=warning` gets a hint about times](bug-level-comparison-hints-at-times.md)
- [`overview` and `fields` give too low a count for a level](bug-level-count-too-low.md)
- [`[Error 1234] TRACE /x`, and `severity=critical` in a sentence, give a wrong level](bug-level-from-a-message-word.md)
- [A record that has a level gets no fields from the pairs that end its message](bug-leveled-message-loses-its-pairs.md)
- [Subqueries with a limit kill a gateway](bug-limited-subquery-kills-gateway.md)
- [A line that is sent after a delete is erased by it](bug-line-after-delete-is-erased.md)
- [Lines whose times cannot be read keep a banner's time, with no notice](bug-lines-keep-a-banners-time.md)
- [Lines outlive their dataset's removal just after a delete](bug-lines-outlive-removal.md)
- [Lines under a mistaken name were acknowledged, and not stored](bug-lines-under-a-mistaken-name-are-acknowledged.md)
- [A link's query was lost at a sign-in that ended under another name](bug-link-is-lost-at-sign-in.md)
- [An alert's link, or a row of a second `stats`, opens more lines than were counted](bug-links-match-inside-arrays.md)
- [Listing field names held a worker, and could not be cancelled](bug-listing-names-cannot-stop.md)
- [Under "Live", the chart and the fields go by one machine's clock](bug-live-chart-goes-by-the-date-header.md)
- [A green "Live" lacks lines](bug-live-misses-lines.md)
- [LogQL's `logfmt` with names found nothing in shipped lines](bug-logfmt-names-miss-shipped-pairs.md)
- [`| logfmt` runs a value on past a newline](bug-logfmt-stage-runs-past-newline.md)
- [A Python logger named `alert` makes every line fatal](bug-logger-is-the-level.md)
- [LogQL reads `a, b or c` otherwise than Loki's grammar](bug-logql-comma-before-or.md)
- [One LogQL join kills a gateway](bug-logql-join-kills-gateway.md)
- [Two pushed streams count as one series](bug-logql-merges-streams.md)
- [A line filter misses text that overlaps a colour code](bug-logql-misses-text-in-colour-codes.md)
- [A label that one LogQL operand names splits the other's series](bug-logql-operand-splits-the-other.md)
- [LogQL reads `a or b and c` otherwise than Loki's manual](bug-logql-or-and-precedence.md)
- [A LogQL parser overwrites `NAME_extracted`](bug-logql-parser-overwrites-extracted.md)
- [LogQL's parsers give other labels than Loki's](bug-logql-parsers-give-other-labels.md)
- [LogQL's line filters see only the message of a JSON line](bug-logql-sees-only-the-message.md)
- [A LogQL selector misses lines of its stream](bug-logql-selector-misses-its-stream.md)
- [A pair in a pushed line's text splits its stream's series](bug-logql-series-split-by-other-labels.md)
- [LogQL reads `__tenant_id__` as an absent label](bug-logql-tenant-label-is-ignored.md)
- [A selector misses a line whose JSON repeats a label such as `log` or `severity`](bug-loki-label-merges-with-member.md)
- [One confirmation from a newer epoch holds up a write that two others have confirmed](bug-lone-newer-confirmation-blocks-a-write.md)
- [A lone slow search is refused as busy on an idle cluster](bug-lone-search-is-called-busy.md)
- [A restart of a shard's only member strands it, though it holds every line](bug-lone-survivor-restarts.md)
- [One line of 60 MiB takes a gateway past 1 GiB](bug-long-line-fills-gateway.md)
- [A step of over 146 years puts lines in the wrong bucket](bug-long-step-wrong-bucket.md)
- [Returning nodes undo a loss that was accepted on an old map, and the lines saved since are deleted](bug-loss-on-a-recovered-map.md)
- [After an accepted loss, a resend repeats lines that a second resend made up](bug-loss-repeats-twice-made-up-lines.md)
- [After an archive had been lost and begun anew, every backup failed](bug-lost-archive-ends-backups.md)
- [A store that went back forked the catalog, and a recovered cluster counted lines twice](bug-lost-commits-fork-the-catalog.md)
- [After every disk is lost, a cluster that had a delete can never be searched again](bug-lost-delete-record-stops-searches.md)
- [A line that was lost at the time of a delete comes back from a backup](bug-lost-line-escapes-a-delete.md)
- [A keyed request waits for the records of deletes, for ever if one has been given up](bug-lost-record-refuses-ingest.md)
- [Losing a zone with half of the nodes and the controller makes searches partial](bug-lost-zone-lapses-standing.md)
- [A value with Lucene's backslashes finds nothing](bug-lucene-backslashes-find-nothing.md)
- [One metric by a long made label kills every node](bug-made-labels-kill-all-nodes.md)
- [Made-up lines with no key stay deleted when they are sent again](bug-made-up-lines-stay-deleted.md)
- [A node's malformed count is a 400 for the client](bug-malformed-count-blames-client.md)
- [Hundreds of deletes kept a restore from finishing](bug-many-deletes-block-restore.md)
- [A table of very many groups is partial at any timeout](bug-many-groups-are-partial.md)
- [A settings file with tens of thousands of names kept control busy](bug-many-keys-stall-control.md)
- [A node's memory grows with its replicas](bug-many-replicas-fill-a-node.md)
- [After many edits and resends, a resend can repeat made-up lines](bug-many-resends-repeat-made-up-lines.md)
- [A restored virtual machine goes unnoticed once the batch in the marked position has expired](bug-mark-on-an-expired-position.md)
- [A mask takes a whole later piece of a long line](bug-mask-blanks-later-piece.md)
- [A chance word in masked text erases a pushed line's service](bug-mask-erases-pushed-service.md)
- [A mask replaced a level or a host that equalled a masked value](bug-mask-hits-level-by-chance.md)
- [A field keeps text that is masked in its message](bug-mask-leaves-prefix-in-field.md)
- [A masked secret stayed in a field](bug-mask-leaves-secret-in-field.md)
- [A masked token that ended in `=` was stored as a field's name](bug-mask-leaves-token-as-field-name.md)
- [A masked line shows a repeated key's merged values](bug-mask-merges-a-repeated-key.md)
- [A mask misses a copy beside a full stop or a slash](bug-mask-misses-copy-in-a-path.md)
- [A masked value stays in the field `service`](bug-mask-misses-derived-service.md)
- [A mask misses a member of JSON that gave no fields](bug-mask-misses-json-that-gave-no-fields.md)
- [A mask misses a member whose name a label has](bug-mask-misses-member-beside-label.md)
- [A mask that names a field missed that member of a long line](bug-mask-misses-member-of-long-line.md)
- [A mask misses the objects in an array under its key](bug-mask-misses-objects-in-array.md)
- [A mask missed text across two pieces of a very long line](bug-mask-misses-text-across-pieces.md)
- [A mask that matches nothing renames empty fields](bug-mask-renames-empty-fields.md)
- [A mask with a delimiter, or over a nested object, missed a record](bug-mask-with-delimiter-misses-record.md)
- [A long array in a masked line filled a gateway](bug-masked-array-fills-gateway.md)
- [One line could keep a mask busy for good](bug-masked-line-spins-gateway.md)
- [A masked field of equal value takes a stream's service](bug-masked-name-takes-pushed-service.md)
- [Masking many names took cubic time](bug-masked-names-stall-ingest.md)
- [After a delete and a new mask, a retry gives one line two texts](bug-masked-retry-after-delete-splits-text.md)
- [A masked trace ID stayed in hex](bug-masked-trace-id-stays-in-hex.md)
- [A member's certificate cannot be revoked](bug-member-cannot-be-revoked.md)
- [Members never heard control's new addresses](bug-members-never-hear-controls-addresses.md)
- [A node that is put back with its memory answers without saved lines](bug-memory-snapshot.md)
- [A line that mentions another tenant goes to that tenant's dataset](bug-mention-reroutes-line.md)
- [One line that mentions a date makes `ship` store a whole file under it](bug-mentioned-date-moves-a-file.md)
- [A date that a line mentioned became its time](bug-mentioned-date-moves-container-line.md)
- [After an upgrade, a keyed request that mentions an old date is refused beside a missing shard](bug-mentioned-date-stops-diverting.md)
- [A pair in a sentence replaces a field that `ship` adds](bug-mentioned-service-escapes-rules.md)
- [A `_bulk` request that includes refused documents is stored again if it is retried elsewhere](bug-merged-bulk-loses-its-key.md)
- [A resend of a rebatched `_bulk` is acknowledged, and not stored](bug-merged-bulk-resend-is-not-stored.md)
- [Lines outlive a new or shorter retention by more than a quarter](bug-merged-lines-outlive-retention.md)
- [Over HTTP, a message that starts with a far-off date gives that date to its neighbours](bug-message-dates-its-neighbours.md)
- [The metrics call shards healthy that `status` calls out of service](bug-metrics-call-unsearchable-shards-healthy.md)
- [Times, levels and wrapped records are misread, and differently by each route](bug-misread-inputs.md)
- [A gateway that missed a delete acknowledged lines that stayed hidden](bug-missed-delete-swallows-resend.md)
- [A loss accepted on a map that missed a growth makes counts too high](bug-missed-growth-counts-retries-twice.md)
- [A stage that we lack is searched for as text](bug-missing-stage-is-text.md)
- [A delete with a mistyped path writes its secret to the audit](bug-mistyped-delete-is-audited.md)
- [`token revoke` exits 0 for a mistyped ID](bug-mistyped-id-passes-for-revoked.md)
- [Part way through an upgrade, complete counts are too high or too low once a shard is marked as strayed](bug-mixed-builds-miscount-strays.md)
- [A disk that is mounted under a running node has its log overwritten](bug-mount-over-a-running-node.md)
- [An alias that moves during an upgrade from 0.3.0 has retries stored twice](bug-move-during-upgrade-doubles-retries.md)
- [Moving an archive made lines go cold in the one that was left](bug-move-evicts-into-the-old-archive.md)
- [A failure during a move leaves two replicas on one machine, which acknowledges alone](bug-move-shares-a-machine.md)
- [`status --wait` waited for a moved control member's old address](bug-moved-control-blocks-status-wait.md)
- [Control members that all get new addresses elect no controller, and do not say why](bug-moved-control-says-nothing.md)
- [A moved sender's request is taken for the retry of an equal one](bug-moved-sender-is-taken-for-retry.md)
- [A shard that is moved off old disks answers without waiting for their witness](bug-moved-shard-escapes-witnesses.md)
- [A secret that a restore leaves out of one backup comes back from the next in the same command](bug-named-backup-keeps-no-secret-out.md)
- [Times with a named zone or "p.m." are stored hours off](bug-named-zones-are-ignored.md)
- [Control created a new cluster while a gateway still had the old one](bug-new-cluster-outruns-a-gateway.md)
- [After a change of controller, `accept-loss` doubts a survivor that holds everything](bug-new-controller-doubts-a-whole-survivor.md)
- [A new `signin.key` that could not be read was ignored in silence](bug-new-sign-in-key-is-ignored.md)
- [A retry by another token or name, or across the upgrade, is stored twice](bug-new-token-doubles-keyed-retry.md)
- [A node can take over 1 GiB in a flood of writes](bug-node-passes-a-gibibyte.md)
- [An archive's commit with a null segment makes its reader panic](bug-null-in-a-catalog-panics.md)
- [A signed number after a time with no zone is read as its offset](bug-number-is-an-offset.md)
- [A message that is a list of numbers is stored as letters](bug-number-list-becomes-letters.md)
- [An object after an access log's request replaces its method](bug-object-replaces-method.md)
- [An object after an access log's request replaces its status](bug-object-replaces-status.md)
- [One odd element makes an array of records one line](bug-odd-record-spoils-its-array.md)
- [Odd requests are confirmed, though their lines were dropped or changed](bug-odd-requests-confirmed-changed.md)
- [After a delete, the backup command of 0.1.0 makes backups that nothing can restore](bug-old-backup-command-ignores-deletes.md)
- [A tenant's retry is stored twice after an old backup is restored](bug-old-backup-doubles-tenants-retry.md)
- [A stored batch does not always show whose it is](bug-old-batch-does-not-show-its-sender.md)
- [A cluster whose archive was emptied removed the next cluster's cold segments](bug-old-cluster-sweeps-new-clusters-archive.md)
- [A control on old disks replaces a longer retention without asking](bug-old-control-shortens-retention.md)
- [`apply` changes the rules during an upgrade, until the controller is upgraded](bug-old-controller-accepts-early-changes.md)
- [One disk that goes back just as a dead fellow is dropped strands its shard](bug-old-disk-across-a-commit-strands.md)
- [Two old disks revive an ended epoch, whose answers are complete without newer lines](bug-old-disks-revive-an-epoch.md)
- [After an upgrade, every node ran out of memory while it opened its logs](bug-old-log-fills-memory.md)
- [A minute of 0.1.0 takes the deletes and growths out of an upgraded cluster's map](bug-old-release-strips-the-map.md)
- [With no fault at all, an error loop of wide lines made every replica set a segment aside](bug-old-wide-blocks.md)
- [A backup that has both arrivals of a request is restored with the first, so its lines go early](bug-one-backup-with-both-arrivals.md)
- [One node's wrong clock moves "now" when all nodes claim one machine](bug-one-clock-on-cloned-machines.md)
- [One machine acknowledges a line alone](bug-one-machine-acknowledges.md)
- [Retention stops when all nodes name one machine](bug-one-machine-stops-retention.md)
- [One node that cannot reach the store makes cold searches partial](bug-one-node-cut-from-store.md)
- [One dead node hid a diverted first try from its retry](bug-one-node-down-doubles-diverted-retry.md)
- [One paused node makes a shard missing, in a planned move or on a small cluster](bug-one-pause-loses-a-shard.md)
- [One replica's odd read error fails a write that two others would save](bug-one-replica-fails-a-write.md)
- [Ordinary layouts get a wrong level, lose their pairs, or get no status](bug-ordinary-layouts-are-misread.md)
- [Another cluster's lines come back as a complete answer](bug-other-clusters-node-answers.md)
- [Without `--state`, another `ship` can end a killed one's text](bug-other-ship-ends-a-spool.md)
- [If every shard has an outlived copy, a retry gets 200 and its lines go early](bug-outlived-copy-has-nowhere-to-go.md)
- [In overload, some searches are partial where they should be refused as busy](bug-overload-answers-partial.md)
- [An operator's own certificate that lists `localhost` fails the documented Prometheus configuration](bug-own-certificate-hides-localhost.md)
- [A change that ended its caller's access was reported as failed](bug-own-change-is-audited-as-failed.md)
- [A record's own `line` is taken for logcli's wrapping](bug-own-line-is-unwrapped.md)
- [After signing out, Back shows the lines again](bug-page-after-sign-out.md)
- [The page and the terminal show totals and states that are not true](bug-page-and-terminal-mislead.md)
- [The page answers another question than the one that was clicked](bug-page-answers-a-narrower-question.md)
- [The page's filters fail on a field named `_exists_` or `_missing_`](bug-page-cannot-filter-foreign-names.md)
- [Three ways from statistics opened other lines](bug-page-cell-opens-other-lines.md)
- [A clicked filter gives "Complete, 0 lines"](bug-page-filter-changes-query.md)
- [The page says "Complete" over other minutes, after the gateway refused the range](bug-page-fixes-a-range-by-its-own-clock.md)
- [An export, or a long line, hangs the page](bug-page-hangs.md)
- [The page ignores a link's unknown parameter](bug-page-ignores-a-links-parameter.md)
- [The page finds no lines for a field that a stage made](bug-page-ignores-stage-fields.md)
- [The page shows one reader's queries to the next](bug-page-keeps-anothers-queries.md)
- [The page keeps "Complete" over the last query's lines under a new `stats` query](bug-page-keeps-verdict-for-stats.md)
- [A click on a level opened none of its lines](bug-page-level-opens-no-lines.md)
- [The page saves another rule than was meant, or undoes a change](bug-page-loses-work.md)
- [The page opens other lines than it counted](bug-page-opens-other-lines.md)
- ["No value stands out" covered values that were not compared](bug-page-says-no-value-stands-out.md)
- [The page shows what it could not see as nothing](bug-page-shows-nothing-for-unseen.md)
- [Parts of the page outlive what they describe](bug-page-shows-stale-parts.md)
- [The page's tail skips lines in silence, and says Live when it is not](bug-page-tail-skips-silently.md)
- [The page shortened its subquery's range](bug-page-trims-range-of-subquery.md)
- [The page counts one range and lists another](bug-page-wrong-ranges.md)
- [`accept-loss` takes one of a pair to hold everything on an old map, and the lines saved since are deleted](bug-pair-on-a-recovered-map.md)
- [A request's panic ends its member](bug-panic-ends-its-member.md)
- [A flood of long queries was parsed far past its deadline](bug-parsing-comes-before-admission.md)
- [After any change of the rules, some keyed requests are not diverted](bug-past-rule-change-stops-diverting.md)
- [A pasted option or negative number misses its line after some punctuation](bug-pasted-minus-after-punctuation.md)
- [Pasted JSON does not find the record that it came from](bug-pasted-record-misses-its-line.md)
- [Pasted `localhost:8080`, `/api/` and `-5` are read as syntax](bug-pasted-text-is-syntax.md)
- [A pattern's own query got 400 after a stage](bug-pattern-query-refused-after-a-stage.md)
- [Opposite outcomes are one pattern, and lines with no message are all one](bug-patterns-hide-what-happened.md)
- [A pattern's query gets HTTP 400 if its text closes a slash or quote of the search](bug-patterns-query-is-refused.md)
- [A gateway that was paused goes by old datasets and roles](bug-paused-gateway-keeps-old-datasets.md)
- [A paused machine stores text that a new rule masks](bug-paused-machine-skips-new-rules.md)
- [A node that was paused during a move dropped lines by the old archive](bug-paused-node-evicts-into-left-archive.md)
- [An object in a line's message replaces the line's time](bug-payload-gives-the-time.md)
- [A pino record with two of Python's names gets the next level up](bug-pino-record-on-python-scale.md)
- [Some of other tools' habits are searched for as text, with no hint](bug-plain-looking-habits-get-no-hint.md)
- [The test of queries fails by chance on a network with two stars](bug-plain-matcher-knows-one-star.md)
- [The check that the fault tool catches a skipped barrier fails by chance](bug-planted-bug-is-missed-by-chance.md)
- [A precise retry is stored twice across a delete of other lines](bug-precise-retry-doubles-across-a-delete.md)
- [A precise retry is stored twice if control stops while adding shards](bug-precise-retry-doubles-at-a-fence.md)
- [A retry with no key is stored twice while a delete of other lines spreads](bug-precise-retry-doubles-during-other-delete.md)
- [The backup of an earlier cluster brings back an expired secret that was deleted](bug-predecessors-backup-brings-back-a-secret.md)
- [The alert that the page proposes does not fit its range](bug-proposed-alert-does-not-fit-its-range.md)
- [Gateways went by a sign-in provider's old addresses until they restarted](bug-provider-changes-need-a-restart.md)
- [A pushed line with an empty `time`, and then another, reads back changed](bug-pushed-text-changes-repeated-time.md)
- [A Python record's errors were stored as warnings](bug-python-record-on-pino-scale.md)
- [After a first message that comes in two reads, Python's syslog is held back and glued into one line](bug-python-syslog-is-glued.md)
- [Python's `SysLogHandler` loses its message's first word to the host](bug-python-syslog-loses-first-word.md)
- [Quiet senders wait for seconds while others replay a backlog](bug-quiet-senders-wait.md)
- [A quota went by a dataset's share of a request's lines](bug-quota-goes-by-line-count.md)
- [A quoted piece of JSON is refused](bug-quoted-json-is-refused.md)
- [Cold reads are raced while their bytes are arriving](bug-races-slow-a-narrow-store.md)
- [A search that reaches past the retention gives no notice](bug-range-past-retention.md)
- [A range between two times of day in one second lasts a day](bug-range-within-a-second.md)
- [A rate for a mistyped name is accepted in silence](bug-rate-for-a-mistyped-name.md)
- [One replica's odd read error was reported as a malformed batch](bug-read-error-called-bad-batch.md)
- [Lines of a dataset that was just added again escape a delete](bug-readded-dataset-lines-escape-delete.md)
- [Lines with no key repeat when their dataset is removed and added again](bug-readded-dataset-repeats-precise-lines.md)
- [The lines of a dataset that was removed and added again stayed in the archive](bug-readded-dataset-stays-in-archive.md)
- [A test takes a member that has exited for running](bug-reaped-process-seems-to-run.md)
- [A reboot that takes the controller with it, soon after a node's death, leaves their shards missing](bug-reboot-with-the-controller-strands.md)
- [After one recovery, every later replica needed the store before it answered](bug-recovered-shard-needs-store-for-good.md)
- [A recovered cluster surveys its shards before they have the archive](bug-recovery-leaves-empty-survey.md)
- [A shard's recovery skips flushed lines whose arrival lies ahead](bug-recovery-skips-arrivals-ahead.md)
- [After `recover`, retention lagged by the age of the last change of settings](bug-recovery-turns-retention-back.md)
- [A recovery undid a revocation or a longer retention that had been confirmed](bug-recovery-undoes-a-confirmed-change.md)
- [A keyed retry is stored twice if cluster version 5 dates a line otherwise](bug-redated-retry-crosses-upgrade.md)
- [On a busy machine, a member redials dead nodes faster than its limit](bug-redials-pass-their-rate.md)
- [Some 503s lack `Retry-After`, and the API's description differs from the gateway](bug-reference-contradicts-gateway.md)
- [Another sender's equal request is taken for a retry, and a tail misses it](bug-refusal-taken-by-another-sender.md)
- [Refusals did not follow the sender's protocol](bug-refusals-ignore-the-protocol.md)
- [A write that the new rules refused is finished beside its retry](bug-refused-division-is-finished-beside-its-retry.md)
- [A request with no key that is sent again after a refusal and a delete is lost](bug-refused-request-stays-deleted.md)
- [A refused request is stored twice once its tenant has moved](bug-refused-retry-doubles-across-dataset-move.md)
- [A passing refusal of `If-Match` leaves an hour's uploads unfenced](bug-refused-trial-ends-fencing.md)
- [A node that returns after a loss deletes the last copy of the lost lines](bug-released-replica-deletes-last-copy.md)
- [Made-up lines stand for a first try that was never made](bug-remainder-stands-for-wrong-try.md)
- [A retry after a new mask splits counts from searches](bug-remasked-retry-splits-count-from-search.md)
- [After a dataset's removal, a resumed tail misses expired lines with no gap](bug-removal-hides-a-tails-gap.md)
- [A gateway that is removed or emptied at once leaves no marks behind](bug-remove-gateway-skips-positions.md)
- [`status --wait` waits for a control member that was removed](bug-removed-control-blocks-status-wait.md)
- [An upload is acknowledged into a dataset that has been removed](bug-removed-dataset-acknowledges-upload.md)
- [A resend repeats made-up lines once the others' dataset is removed](bug-removed-dataset-doubles-made-up-lines.md)
- [Removing a dataset gives open tails a false gap](bug-removed-dataset-gives-tails-a-gap.md)
- [Removing a dataset made replicas forgive a lost batch of any dataset](bug-removed-dataset-hides-rollback.md)
- [A rule that has been removed can still fire](bug-removed-rule-fires.md)
- [A restore leaves out lines that had expired, had been sent again, and were live at a delete](bug-renewed-lines-are-left-out.md)
- [A batch that is renewed after the upgrade is repeated at a move](bug-renewed-old-batch-doubles-at-move.md)
- [Repair can give a node more replicas than its disk will hold](bug-repair-fills-a-disk.md)
- [A repair counts though a gateway knows of a saved batch that no replica has](bug-repair-lacks-a-saved-batch.md)
- [Repeating an unconfirmed removal exits 0](bug-repeated-apply-confirms-removal.md)
- [A wrapped record with its `body` or `line` twice loses the second](bug-repeated-body-is-dropped.md)
- [A delete that is repeated after its record was given up awaits no node](bug-repeated-delete-is-not-fenced.md)
- [A logged `time` displaced the logger's own](bug-repeated-time-member-moves-line.md)
- [Members lost a control whose machines had all been replaced](bug-replaced-control-is-lost-to-members.md)
- [Lines that a replaced node gives back are counted twice, if shards were added meanwhile](bug-replaced-node-doubles-a-count.md)
- [A node that was replaced before a loss brings back lines that a later delete would have removed](bug-replaced-node-undoes-a-delete.md)
- [A replaced node with a damaged log deletes the last copy of lost lines](bug-replaced-node-without-its-record.md)
- [A restore that was run twice lets an expired, deleted secret come back](bug-rerun-restore-disarms-a-delete.md)
- [A diverted request with old or future times goes early, if it is resent both before and after the retention](bug-resend-after-diversion-goes-early.md)
- [A resend of lines that are dated ahead undoes a delete, after a recovery](bug-resend-after-recovery-undoes-delete.md)
- [On one or two shards, a resend waits for a lagging horizon](bug-resends-use-up-a-small-cluster.md)
- [Lines that a rule dropped, and that are sent again, lose their place among equal times](bug-resent-dropped-lines-lose-their-order.md)
- [Lines that are resent after their retention never reach a replica that missed the write](bug-resent-lines-miss-a-replica.md)
- [A restart just after another node has died leaves their shards missing](bug-restart-beside-dead-peer.md)
- [Two restores at once can store a batch twice if nodes restart while a gateway is stalled](bug-restart-forgets-a-restores-intent.md)
- [After all of a shard's replicas restart, a tail leaves out late lines that it had not read](bug-restart-makes-tail-drop-late-lines.md)
- [A node that restarts on a full disk cannot answer](bug-restart-on-full-disk.md)
- [A restart of control beside many dead nodes stops the shards that work](bug-restarted-control-stops-healthy-shards.md)
- [A restore into a cluster that went back and grew again makes counts too high](bug-restore-after-growing-again.md)
- [A lost disk that is put back after added shards and a restore doubles unkeyed lines in counts](bug-restore-and-disk-double-a-count.md)
- [A restore applied one cluster's removal of a dataset to another's lines](bug-restore-applies-other-clusters-removal.md)
- [Lines that are restored back from another cluster are counted twice](bug-restore-back-counts-twice.md)
- [A restore just after a network cut loses lines that are acknowledged later](bug-restore-beside-a-cut.md)
- [A restore while a node is down makes a grown cluster's counts slow, and partial](bug-restore-beside-a-down-node-slows-counts.md)
- [A restore that began during a delete escaped it](bug-restore-beside-delete-escapes-it.md)
- [A restore brings back lines that had expired when they were to be deleted](bug-restore-brings-back-expired-secret.md)
- [A restore counts deleted lines as restored](bug-restore-counts-deleted-lines.md)
- [A restore deletes the cluster's own lines, and does not say so](bug-restore-deletes-live-lines.md)
- [After a loss, a restore applies another cluster's deletes unasked](bug-restore-deletes-lost-lines.md)
- [A retry that is dated ahead is stored twice after a change of rules and a restore](bug-restore-doubles-ahead-dated-retry.md)
- [A retry that comes just as a restore begins is stored twice](bug-restore-doubles-retry-of-first-sender.md)
- [A restore forgets that an alias has moved, if it once moved alike](bug-restore-forgets-alias-move.md)
- [Under rules, a restore forgot its idempotency keys](bug-restore-forgets-keys-under-rules.md)
- [A retry is stored twice if its alias has moved since the backup](bug-restore-forgets-moved-alias.md)
- [A restored cluster takes over its backups' deletes, but not their removals](bug-restore-forgets-removal.md)
- [A restore into a dataset makes a live sender's retry count as new](bug-restore-into-doubles-live-retry.md)
- [A backup cannot be restored into its own cluster, if that has gone back to fewer shards](bug-restore-into-own-smaller-cluster.md)
- [A restore gives a request that was sent again its first arrival, so its lines go early](bug-restore-keeps-first-arrival.md)
- [A restore leaves out lines that were never in the cluster, and that no delete touched](bug-restore-leaves-out-lines-never-imported.md)
- [A restore leaves out lines that an earlier restore had brought back before a delete](bug-restore-leaves-out-revived-lines.md)
- [A restore lost the page's alert rules](bug-restore-loses-page-alerts.md)
- [A part with no shard could not be restored](bug-restore-refuses-empty-part.md)
- [Lines that are restored under a name that was used before arrive anew](bug-restore-renews-lines-under-reused-name.md)
- [An older cluster shows the hidden labels of a newer backup](bug-restore-shows-hidden-labels.md)
- [A restore undid a delete that had found no line, without its notice](bug-restore-silently-undoes-empty-delete.md)
- [`restore` says that it restored lines, and restores none](bug-restore-skips.md)
- [Setting a retention deletes restored lines without asking](bug-restore-then-retention.md)
- [A damaged manifest brought deleted lines back](bug-restore-trusts-damaged-manifest.md)
- [A restore undid a sign-out](bug-restore-undoes-sign-out.md)
- [A restored chain could lack a line that had been sent again](bug-restored-chain-once-lacked-its-line.md)
- [A restored cluster stores a retry twice, if the first cluster had an election](bug-restored-history-keeps-foreign-eras.md)
- [Lines that are restored while senders write stay for up to twice the retention](bug-restored-lines-outlive-retention.md)
- [The parts of one restore refused each other's lines](bug-restored-parts-refuse-each-other.md)
- [A resumed backup keeps lines that were deleted meanwhile](bug-resumed-backup-keeps-deleted-lines.md)
- [A resumed backup kept part of a removed dataset](bug-resumed-backup-keeps-removed-dataset.md)
- [A retention that was turned off comes back and deletes lines](bug-retention-comes-back.md)
- [The dry run of a retention counts lines that were deleted](bug-retention-counts-deleted-lines.md)
- [Damage to a commit from before the last snapshot hid a shard's cold lines](bug-retired-nodes-old-commit-hides-cold-lines.md)
- [A keyed retry that crosses an upgrade can bring back a deleted line](bug-retry-across-upgrade-undoes-delete.md)
- [A refused request with no key is stored twice if its retry goes to another gateway](bug-retry-at-another-gateway.md)
- [A retry after the retention is acknowledged, and goes with its first copy, while the horizon lags](bug-retry-beside-lagging-horizon.md)
- [A keyed retry is stored twice, or undoes a delete, after a change of the datasets](bug-retry-crosses-dataset-change.md)
- [A late retry is acknowledged, and deleted seconds later](bug-retry-past-horizon.md)
- [A retry is stored anew if all its lines went to a dataset that has been removed](bug-retry-revives-removed-dataset.md)
- [A retry makes up for lines that were dropped from another sender's equal request](bug-retry-takes-any-stored-division.md)
- [A restored virtual machine that goes on working hides the lines that it lost](bug-revert-outruns-its-mark.md)
- [A revoked token works again after control loses its data](bug-revocation-is-forgotten.md)
- [`token revoke` says "Revoked", and the token still works](bug-revoke-confirms-nothing.md)
- [A revoked admin token changes the settings as a short cut heals](bug-revoked-admin-changes-settings.md)
- [A revoked sender goes on storing lines](bug-revoked-sender-goes-on.md)
- [After a recovery, a member keeps a map that is not control's](bug-rival-map-keeps-its-version.md)
- [An open tail skips a dataset that its role has gained](bug-role-tail-skips-new-dataset.md)
- [A restored virtual machine goes unnoticed just before its lost batch expires](bug-rough-mark-passes.md)
- [A row with an odd value can open other lines than it counted](bug-row-beside-array-opens-other-lines.md)
- [A request is stored twice if the rules change beside a paused node](bug-rule-change-beside-paused-node-doubles.md)
- [A rule loses an unquoted `!` term](bug-rule-loses-its-negation.md)
- [A drop rule took lines that its query spared](bug-rule-misreads-levels.md)
- [A rule with a stage on an array gave a retry other batches across an upgrade](bug-rule-on-arrays-doubles-retry.md)
- [A rule that seems to spare a dataset is accepted](bug-rule-takes-excluded-dataset.md)
- [Rules take broken JSON behind a prefix for a line with no fields](bug-rules-miss-broken-json-behind-prefix.md)
- [A rule misses a field that lies far into a line of over 8 MiB](bug-rules-miss-far-fields-of-pieces.md)
- [A rule misses the members of a record that is past the limits on fields](bug-rules-miss-members-past-limits.md)
- [A rule on most fields misses a shipped record of over 8 MiB](bug-rules-miss-pieces-by-other-fields.md)
- [Rules miss a line that `ship` sends in pieces](bug-rules-miss-pieces-of-a-line.md)
- [With eight machines whose clocks differ a little, a search up to now lacks a line that was just saved](bug-sample-narrows-the-clocks.md)
- [A minority of wrong clocks moves "now"](bug-sample-of-clocks-moves-now.md)
- [Control on old disks accepts a stale edit of a saved search](bug-saved-search-edit-undone-by-old-control.md)
- [A test of patterns fails by chance, with a count that is too low](bug-search-tests-share-a-port.md)
- [Legal searches made nodes and gateways run out of memory](bug-searches-fill-memory.md)
- [The test of SeaweedFS failed when the store answered 500](bug-seaweedfs-race-has-no-winner.md)
- [A second `accept-loss` merges two folders that deny each other](bug-second-accept-loss-merges-folders.md)
- [Lines that went cold in a second archive could not be read](bug-second-archive-orphans-cold-lines.md)
- [A retry by a second role or alias is repeated at a move](bug-second-carrier-doubles-at-move.md)
- [A node that failed twice had its shrink committed at once](bug-second-failure-commits-at-once.md)
- [A lost disk that is put back doubles a count for good, if the shard has had another loss since the growth](bug-second-loss-hides-strays.md)
- [An accepted loss is undone by an earlier one that control has missed, if its clock has gone back](bug-second-loss-on-an-earlier-clock.md)
- [A test of a count's second pass fails on a crowded machine](bug-second-pass-test-needs-a-quick-machine.md)
- [A second restore says that lines' age counts from it, though they go at the first one's time](bug-second-restore-claims-a-new-age.md)
- [A second restore into a new cluster brings back an expired secret that was deleted](bug-second-restore-forgets-a-delete.md)
- [A second run of a restore forgets the upgrade](bug-second-restore-forgets-upgrade.md)
- [On one shard, a second restore leaves a resent request its first arrival, so its lines go early](bug-second-restore-keeps-first-arrival.md)
- [A second `stats`' row for `[main]` also opens `[main`](bug-second-stats-joins-bracketed-values.md)
- [Only the first part of a body is stored, under a success reply](bug-second-stream-dropped.md)
- [One sender's request is taken for another's retry](bug-second-tenant-is-taken-for-retry.md)
- [Turning on credentials stopped control for good](bug-securing-a-cluster-ends-control.md)
- [One sender gets two shares by using two ports](bug-sender-has-two-names.md)
- [Half-sent handshakes can fill a gateway through its gRPC, syslog and RELP ports](bug-sender-ports-have-no-memory-rule.md)
- [A sender gave up before its refusal came, and its retry was stored twice](bug-sender-times-out-before-its-refusal.md)
- [A settings file's aliases take all of control's memory](bug-settings-aliases-kill-control.md)
- [One bad disk or unreachable node keeps a shard "forming" for good](bug-shard-stays-forming.md)
- [`ship --follow` abandons a named pipe when its writer restarts](bug-ship-abandons-named-pipe.md)
- [`--field log=access` becomes the message of a JSON line that has none](bug-ship-added-field-becomes-message.md)
- [`ship` skips unread lines that a log and a tar archive both have](bug-ship-and-archive-leave-lines-to-each-other.md)
- [`ship` loses or repeats lines under logrotate's `olddir`](bug-ship-and-olddir.md)
- [A backup made while `ship` is stopped makes it send a rotated file again](bug-ship-backup-takes-cursor.md)
- [`ship` says that a container's cut line is not UTF-8](bug-ship-calls-cut-container-line-not-utf8.md)
- [Two hosts with copies of one `ship` state store equal lines once](bug-ship-cloned-state.md)
- [`ship --follow` closes a deleted log that its program still writes](bug-ship-closes-deleted-log-with-writer.md)
- [`ship` sends a compressed copy of a live log, and a generation that is unpacked beside itself](bug-ship-compressed-copies.md)
- [`ship` stores a container's long line as two if the log rotates between its pieces](bug-ship-container-line-across-rotation.md)
- [`ship --follow` repeats a UTF-16 log that is copied and truncated](bug-ship-copied-utf16-log.md)
- [`ship` cuts the datagrams of a socket on standard input](bug-ship-cuts-datagrams.md)
- [`ship` stores a line that is still being written as two](bug-ship-cuts-line-being-written.md)
- [`ship` stores a container's cut line as two if its directory is replaced by a copy](bug-ship-cuts-line-in-copied-directory.md)
- [`ship` loses or repeats rotated lines if the log's name has a date or a number, or is a link](bug-ship-dated-or-numbered-names.md)
- [`ship` dates a file by a date that one line mentions](bug-ship-dates-file-by-mention.md)
- [`ship` dates a file without times by a date that two lines mention](bug-ship-dates-file-by-two-mentions.md)
- [After a restart, `ship` dates a line that has no time by the last line, however old](bug-ship-dates-lines-before-restart.md)
- [After `kill -9`, a piped line with no time takes the dead run's last time](bug-ship-dates-piped-line-before-kill.md)
- [`ship --follow` repeats a generation when the logs' directory is replaced by a copy](bug-ship-directory-replaced-by-copy.md)
- [`ship` takes `**` for `*`](bug-ship-double-star-is-one-level.md)
- [`ship` stores rotated files with equal text as one](bug-ship-drops-equal-generations.md)
- [`ship` drops some members of Docker lines and OTLP exports](bug-ship-drops-members-of-envelopes.md)
- [`ship` adopts a subdirectory for a log that it once saw empty](bug-ship-empty-log-adopts-subdirectory.md)
- [`ship` exits 1 after ordinary rotation, and 0 when unread files vanish](bug-ship-exit-status-misjudges-loss.md)
- [`ship --follow` exits 0 on a pipe that it cannot read](bug-ship-exits-0-on-unreadable-pipe.md)
- [`ship --follow` says nothing of an archive that was cut short](bug-ship-follow-hides-cut-archive.md)
- [`ship --follow` never sends a last line that has no newline](bug-ship-follow-holds-last-line.md)
- [`ship` sends logs again if their folder is absent when it starts](bug-ship-forgets-absent-files.md)
- [`ship` garbles one line in each read of ISO-2022-JP](bug-ship-garbles-shifting-encodings.md)
- [`ship` garbles UTF-8 that is appended to a UTF-16 file](bug-ship-garbles-utf8-after-utf16.md)
- [`ship` reads a zone such as CST as the machine's own, and says nothing](bug-ship-guesses-zone-in-silence.md)
- [A dead mount beside a log's directory hangs `ship`](bug-ship-hangs-beside-dead-mount.md)
- [A piped container's unfinished line holds back 16,384 records](bug-ship-holds-more-of-a-pipe.md)
- [A container's unfinished stdout line keeps `ship` from sending its stderr lines](bug-ship-holds-stderr-behind-unfinished-stdout.md)
- [One wide record stops `ship` for good](bug-ship-jams-on-one-wide-record.md)
- [`ship` reads the files of a tar archive as one text](bug-ship-joins-archived-files.md)
- [After `kill -9`, `ship` joins a named pipe's new writer to the old one's text](bug-ship-joins-new-writer-to-spool.md)
- [`ship` joins php-fpm's access lines, and log4j's default layout, to the event before them](bug-ship-joins-other-loggers-lines.md)
- [`ship` joins parts of two lines after `copytruncate`](bug-ship-joins-parts-of-two-lines.md)
- [`ship` joins requests to an earlier line](bug-ship-joins-requests-to-an-earlier-line.md)
- [`ship` stops in silence while another user's program writes to a deleted log](bug-ship-leaves-hidden-writer-in-silence.md)
- [`ship` repeats a log that is copied and truncated after it has had another name](bug-ship-log-with-a-second-name.md)
- [`ship` loses generations of a compressed log that rotates during the upgrade from 0.1.0](bug-ship-loses-archive-generations-at-upgrade.md)
- [`ship` can lose a generation of a crash loop that is compressed twice in quick succession](bug-ship-loses-compressed-crash-loop.md)
- [`ship` skips a crash loop's lines after its directory is copied twice](bug-ship-loses-crash-loop-after-two-copies.md)
- [`ship --follow` loses a crash loop's generation under logrotate's `extension`](bug-ship-loses-crash-loop-with-extension.md)
- [`ship` loses a log whose directory moves under another parent](bug-ship-loses-directory-under-another-parent.md)
- [`ship` loses the lines of a log that it saw empty, under `copytruncate` with `olddir`](bug-ship-loses-empty-logs-copy-in-olddir.md)
- [`ship` takes a crash loop's generation for a copy of an archive with the same text](bug-ship-loses-generation-equal-to-archive.md)
- [`ship` loses generations with unusual names in a directory that was replaced by its copy](bug-ship-loses-generation-in-copied-directory.md)
- [`ship` reads only the first of several joined tar archives](bug-ship-loses-joined-tars.md)
- [After a stop inside a compressed pipe, `ship` loses the next writer's text](bug-ship-loses-next-writer-after-packed-stream.md)
- [After UTF-16 on a kept pipe, `ship` loses a compressing writer whose first read gives no text](bug-ship-loses-packed-writer-after-utf16.md)
- [`ship --follow` skips a crash loop's generation under logrotate's `renamecopy`](bug-ship-loses-renamecopy-generation.md)
- [`ship` loses what a program writes to its log in a renamed directory](bug-ship-loses-renamed-directory.md)
- [`ship` loses lines of a log that is written compressed, when it rotates](bug-ship-loses-rotated-live-archive.md)
- [`ship` loses lines if a log is rotated and its directory renamed before it looks](bug-ship-loses-rotation-in-renamed-directory.md)
- [`ship` loses a copy's last line, which waits until rotation deletes it](bug-ship-loses-waiting-last-line.md)
- [`ship` sends `app.log.9` before `app.log.10`](bug-ship-misorders-generations.md)
- [`ship` stores a bzip2 file of a level below 9 as if it were text](bug-ship-misreads-bzip2.md)
- [`ship` misses the records of a long indented list whose name has a quote in it](bug-ship-misses-list-with-quoted-name.md)
- [Without `--state`, a restarted `ship` may miss its own spool](bug-ship-misses-own-spool.md)
- [`ship` misses a file that it last saw empty, and that was then written and renamed](bug-ship-misses-renamed-empty-file.md)
- [`ship` sends nothing if a glob names more files than it may have open](bug-ship-more-files-than-descriptors.md)
- [`ship` stores lines an hour late, if their log is copied just after the clocks went back](bug-ship-moves-a-copy-to-the-second-pass.md)
- [On a full disk, `ship` fails at every start and never sends its outbox](bug-ship-never-sends-on-full-disk.md)
- [`ship` skips a new file's first lines if a deleted file had the same](bug-ship-new-file-takes-dead-cursor.md)
- [`ship` skips compressed generations after an upgrade, or when a name is widened to a glob](bug-ship-new-glob-hides-generations.md)
- [An old generation hides the loss of a log that `ship` saw empty](bug-ship-old-generation-hides-empty-logs-loss.md)
- [`ship` sends waiting lines to the next command's dataset](bug-ship-outbox-goes-to-another-dataset.md)
- [`ship` gives the time of shipping to records whose message has a time](bug-ship-overrides-inner-time.md)
- [`ship` jams on a request of its own that is too large](bug-ship-oversized-request.md)
- [`ship` never reads what is written into a preallocated log](bug-ship-passes-zeros-ahead-of-writer.md)
- [`ship` reads a v7 tar archive as text](bug-ship-reads-v7-tar-as-text.md)
- [`ship < FILE` advises a command that repeats its lines](bug-ship-redirected-file-starts-again.md)
- [`ship` refuses the rest of a compressed pipe whose writer has stayed](bug-ship-refuses-same-writers-gzip.md)
- [`ship` repeats a log that rotation appends to one archive](bug-ship-repeats-appended-archive.md)
- [`ship` repeats generations of an archive that is half written at several looks](bug-ship-repeats-archive-seen-half-written.md)
- [`ship` repeats a log that is archived in another directory](bug-ship-repeats-archived-generations.md)
- [`ship` repeats generations that rotation shifts by copying](bug-ship-repeats-chain-of-copies.md)
- [`ship` repeats a log whose renamed directory is compressed](bug-ship-repeats-compressed-old-directory.md)
- [`ship` repeats the archives of a directory that is replaced by `cp -r`](bug-ship-repeats-copied-archives.md)
- [`ship` repeats three kinds of copy that it used to skip](bug-ship-repeats-copies-after-twin-fixes.md)
- [`ship` repeats a copy that has no rotation's name](bug-ship-repeats-copy-with-other-name.md)
- [`ship` repeats a log whose directory is copied and replaced within one tick of the clock](bug-ship-repeats-directory-swapped-at-once.md)
- [`ship` repeats the few lines that a directory's copy shares with it](bug-ship-repeats-directory-with-few-times.md)
- [`ship` repeats a generation that is unpacked just after it was compressed](bug-ship-repeats-freshly-unpacked.md)
- [`ship` repeats lines from a tar archive of a log with unread lines](bug-ship-repeats-from-tar-of-unread-log.md)
- [`ship --follow` repeats a generation under logrotate's `extension` and a glob](bug-ship-repeats-generation-with-extension.md)
- [`ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept](bug-ship-repeats-moved-directory.md)
- [`ship` repeats a log that is copied onto an older file](bug-ship-repeats-overwritten-copy.md)
- [`ship` repeats a generation that is unpacked under another name before its archive is read](bug-ship-repeats-renamed-unpacked-copy.md)
- [`ship` repeats a resumed gzip or tar stream that ends badly](bug-ship-repeats-resumed-stream.md)
- [`ship` repeats a short generation when its directory is replaced by a copy](bug-ship-repeats-short-copied-generation.md)
- [`ship` repeats a generation of a small archive that is half written when it starts](bug-ship-repeats-small-half-written-archive.md)
- [`ship` repeats a generation when a log's directory is replaced by its copy a second time](bug-ship-repeats-twice-copied-generation.md)
- [`ship` repeats lines from a tar archive of generations that stay](bug-ship-repeats-unread-lines-from-tar.md)
- [`ship` repeats a backup that was made while it was stopped](bug-ship-repeats-unseen-backup.md)
- [`ship` replaces the host of a JSON line that has a trailing comma](bug-ship-replaces-broken-records-host.md)
- [`ship` reports a loss when an empty log is compressed](bug-ship-reports-loss-of-empty-generation.md)
- [`ship` reports the loss of a log that it has read from a shared tar archive](bug-ship-reports-loss-of-log-in-shared-tar.md)
- [`ship` sends a whole log again after the log lost its unsynced end](bug-ship-resends-after-power-loss.md)
- [`ship --follow` sends a whole log again each time that rsync updates it](bug-ship-resends-rsynced-file.md)
- [`ship` sends copies that it had rightly skipped](bug-ship-resends-skipped-copies.md)
- [`ship worker` still sends `worker-2` after a rotation](bug-ship-sends-other-instance-after-rotation.md)
- [`ship` sends every file of a tar archive that starts with its log](bug-ship-sends-unnamed-files-from-tar.md)
- [`ship` skips a small file that is added to a tar archive](bug-ship-skips-appended-tar-member.md)
- [`ship` skips generations in a renamed directory that say no more than another's start](bug-ship-skips-banners-in-renamed-directory.md)
- [`ship` skips a file because it begins or ends like one that it has sent](bug-ship-skips-files-that-begin-alike.md)
- [`ship` skips a long log that a job has overwritten with the same words](bug-ship-skips-long-rewritten-log.md)
- [`ship` takes other hosts' archives for copies](bug-ship-skips-other-hosts-archives.md)
- [`ship` skips a log that a job has overwritten with the same words](bug-ship-skips-rewritten-log.md)
- [`ship` takes a replay that was cut short for a copy of the next](bug-ship-skips-shorter-replay.md)
- [`ship` loses unseen lines that are left only in a tar archive of a renamed directory](bug-ship-skips-tar-in-renamed-directory.md)
- [`ship` skips a generation as the copy of a log in a directory that was renamed earlier](bug-ship-skips-twin-of-earlier-directory.md)
- [`ship` never sends a file that it had seen but not read, once that file rotates](bug-ship-skips-unread-rotated.md)
- [`ship` exits 0 though a glob passes through a directory that it may not read](bug-ship-skips-unreadable-directory.md)
- [`ship` sends nothing for many seconds when it first meets thousands of files](bug-ship-slow-first-scan.md)
- [One run of `ship` never ends if its glob covers a directory that it cannot enter](bug-ship-spins-on-unreachable-file.md)
- [`ship` joins the start of a container's line to another line, after two of the kubelet's rotations](bug-ship-splices-lines-after-late-compression.md)
- [`ship` splits indented JSON at a line that is a whole object](bug-ship-splits-indented-json.md)
- [`ship` stores a container's long line as two if the other stream writes between its pieces](bug-ship-splits-interleaved-container-lines.md)
- [`ship` splits a printed list into backdated lines](bug-ship-splits-printed-list.md)
- [`ship` splits a Rails request, and dates most of it today](bug-ship-splits-rails-requests.md)
- [A pipe's spool fills the disk, and then stops every `ship` with that state](bug-ship-spool-jams-full-disk.md)
- [`ship` stalls after the logs of many directories are deleted](bug-ship-stalls-after-deleted-logs.md)
- [On SIGTERM, `ship` drops lines that it has read from a pipe](bug-ship-stop-drops-piped-lines.md)
- [After the clocks go back, `ship` stores new lines an hour early](bug-ship-stores-second-pass-early.md)
- [`ship` stores the random bytes of logrotate's `shred` as lines](bug-ship-stores-shredded-bytes.md)
- [Lines that a second piped `ship` left in its outbox are never sent](bug-ship-strands-piped-lines.md)
- [`ship` can swap two generations that were last written in one tick of the clock](bug-ship-swaps-tied-generations.md)
- [`ship` skips a crash loop's generations if they hold only fixed dates](bug-ship-takes-fixed-dates-for-copies.md)
- [`ship` stores a record in the future if it mentions a later date](bug-ship-takes-later-date.md)
- [`ship` skips a numbered log that is rewritten with its neighbour's text](bug-ship-takes-numbered-twin-for-copy.md)
- [`ship` stores a container's line as two if its rest comes late after a rotation](bug-ship-tears-container-line-at-rotation.md)
- [`ship` tears the last line off its event if a file has no last newline](bug-ship-tears-last-line-off-its-event.md)
- [`kill -9` of `ship` tears a line of a large named pipe that has a backlog](bug-ship-tears-line-of-full-named-pipe.md)
- [`ship` misses the records in the first MiB of a long indented list](bug-ship-tears-long-indented-list.md)
- [`ship` repeats a generation that rotation passes through a `.tmp` name](bug-ship-temporary-names.md)
- [Two of `ship`'s tests can fail by chance](bug-ship-tests-fail-by-chance.md)
- [`ship` repeats a generation if a quiet log is truncated just as it starts](bug-ship-trusts-a-stale-look.md)
- [`ship` repeats lines of a generation whose file was once another's copy](bug-ship-trusts-overwritten-copys-record.md)
- [`ship` skips in silence a rotated file that it cannot read](bug-ship-unreadable-generation.md)
- [Without `--state`, a piped `ship` can wait for as long as another runs](bug-ship-waits-for-a-kept-directory.md)
- [`ship` loses the unread lines of a log that bzip2 compresses](bug-ship-whole-second-compressor.md)
- [Common shippers lose or repeat lines, some with our own configurations](bug-shippers-lose-lines.md)
- [A log that is cut short gives a complete answer with half the lines](bug-short-log.md)
- [A tail with short connections stalls on a healthy shard while another is silent](bug-short-tail-stalls.md)
- [A shorter retention makes a resend repeat its made-up lines](bug-shorter-retention-repeats-made-up-lines.md)
- [Engineers were signed in without their groups, and without a word](bug-sign-in-drops-groups-in-silence.md)
- [Signing in failed behind nginx](bug-sign-in-fails-behind-nginx.md)
- [`admin sign-out` missed a leaver, and exited 0](bug-sign-out-misses-leaver.md)
- [`admin sign-out` by user name or subject misses a sign-in from 0.3.0](bug-sign-out-misses-old-sign-in.md)
- [The simulation demands a lost batch because a survivor has an expired copy](bug-simulation-owes-a-lost-renewal.md)
- [Restored lines are in no later `--since` backup](bug-since-misses-restored-lines.md)
- [Lines that are saved after a cut are in neither a backup nor the next](bug-since-misses-retried-lines.md)
- [Six odd inputs are confirmed, and stored changed](bug-six-small-misreads.md)
- [A slip in a probe's query silences its alert](bug-slip-silences-an-alert.md)
- [A gateway whose clock is a little behind takes a resend just past the retention as within it](bug-slow-clock-keeps-a-resend-early.md)
- [Retention deletes new lines that came through a gateway with a slow clock](bug-slow-clock-retention.md)
- [If every clock is behind at `accept-loss`, the doubt ends early](bug-slow-clocks-end-a-doubt.md)
- [One slow disk holds up every acknowledgement](bug-slow-disk-holds-senders.md)
- [A slow or crash-looping node is never replaced](bug-slow-node-is-never-replaced.md)
- [Parsing a legal query took seconds or minutes, past its deadline](bug-slow-parsing.md)
- [A gateway whose link has turned slow misses a step of the middle clock, and hides lines that were just saved](bug-slow-poll-hides-a-step.md)
- [An Elasticsearch client that discovers nodes stops sending](bug-sniffing-finds-no-node.md)
- [Slow readers of sorted lines kill a gateway](bug-sorted-searches-bury-the-merger.md)
- [Files with right checksums were taken for damage, or changed before they were refused](bug-sound-bytes-called-damage.md)
- [One value's spellings are split, or two values joined](bug-spellings-split-or-joined.md)
- [A cut that spreads link by link makes control drop healthy replicas](bug-spreading-cut-drops-healthy.md)
- [While the controller's zone is cut off link by link, one gateway can refuse writes](bug-spreading-cut-stops-a-gateways-writes.md)
- [A stage reads by other rules than ingest](bug-stage-spoils-stored-fields.md)
- [A check says that a part may be missing when the parts are spread over the day](bug-staggered-parts-look-missing.md)
- [A replica that has missed a renewal has a moved sender's retry stored twice](bug-stale-copy-disowns-first-try.md)
- [A gateway that has missed new shards passes a flush without them](bug-stale-gateway-flushes-old-shards.md)
- [A paused gateway answers without a dataset that was added again](bug-stale-gateway-omits-readded-dataset.md)
- [After the clocks jump, "now" is the old time for up to 2 s](bug-stale-now-after-a-jump.md)
- [While its output is blocked, `search` or `tail` ignores Ctrl-C and SIGTERM](bug-stalled-reader-blocks-signals.md)
- [A partial sum lacked lines of a shard that it listed as answered](bug-stand-in-answers-for-a-short-home.md)
- [A gateway that is short of processors or network passes its deadline](bug-starved-gateway-is-late.md)
- [`stats` leaves out very large and very long numbers, in a complete answer](bug-stats-leaves-out-vast-numbers.md)
- [Statistics on a name inside an array are empty, with no hint](bug-stats-of-array-members-are-silently-empty.md)
- [Statistics leave values out in silence](bug-stats-skip-values.md)
- [The status counts lines that have been erased](bug-status-counts-erased-lines.md)
- [`status` does not tell of a shard that has left a zone out](bug-status-misses-a-narrow-shard.md)
- [`status` showed a role the name of another team's token](bug-status-names-anothers-token.md)
- [`status` named a hidden dataset that was being restored](bug-status-names-hidden-dataset.md)
- [`status --wait` passes while a refilled node still refuses searches](bug-status-passes-before-delete-records.md)
- [No command resumed an archive that had gone back to before its recovery](bug-store-back-before-recovery-is-dead-end.md)
- [The archive took a store's acceptance of a condition for its enforcement](bug-store-conditions-are-not-tried.md)
- [The archive took four things about its store on trust](bug-store-is-taken-at-its-word.md)
- [Stuck relays make searches partial, though every replica can be reached](bug-stuck-relays-look-like-overload.md)
- [Text that is stuck to quotes and a wildcard is searched for as another term](bug-stuck-text-is-another-term.md)
- [A lost disk that is put back after a successor's backup was restored doubles unkeyed lines in counts](bug-successor-and-disk-double-a-count.md)
- [After `accept-loss`, a reboot of the survivor loses most of its lines](bug-survivor-dropped-while-forming.md)
- [A bucket whose versioning was suspended kept expired lines](bug-suspended-bucket-keeps-expired-lines.md)
- [MinIO still kept removed objects while versioning was suspended](bug-suspended-minio-shows-no-marker.md)
- [Searches stay partial after nodes restart on each other's addresses](bug-swapped-addresses.md)
- [32 statistics by an ID at once kill a gateway](bug-sweeps-kill-a-gateway.md)
- [`[order=88-4123]` vanishes from the start of a syslog message](bug-syslog-bracket-text-vanishes.md)
- [A large syslog message is cut, and its connection closed, when memory is short](bug-syslog-cut-while-memory-is-short.md)
- [Syslog loses the second of three words before a time](bug-syslog-drops-middle-label.md)
- [Half of a syslog message is stored as if it were all of it](bug-syslog-half-message.md)
- [Under a `stats` query, the page moves from the range of an earlier search](bug-table-moves-from-a-stale-range.md)
- [The terminal's tail and Loki's have a hole after their backlog](bug-tail-backlog-omits-lines-dated-ahead.md)
- [After a node's death and a later flood, a tail leaves out late lines for good](bug-tail-blind-after-a-death.md)
- [A tail's checkpoints come 1.4 s apart](bug-tail-checkpoints-late.md)
- [`tail --timeout` exits 0 while it is far behind](bug-tail-exits-0-while-behind.md)
- [`tail --newest` prints nothing and exits 0 while a shard is down](bug-tail-exits-0-without-backlog.md)
- [A tail that is one million lines behind skips them all](bug-tail-gap-under-two-million.md)
- [A resumed tail skips expired lines with no gap](bug-tail-misses-expired.md)
- [A tail outlived the key of its sign-in](bug-tail-outlives-sign-in-key.md)
- [A tail shows a line again, when a growth that a loss had missed comes back](bug-tail-repeats-a-stray.md)
- [A tail repeats expired lines that are sent again after shards were added](bug-tail-repeats-after-growth.md)
- [A busy tail repeats a line when the only node that had it returns](bug-tail-repeats-after-node-returns.md)
- [A tail repeats its first lines, if they were dated before it began and are resent as they expire](bug-tail-repeats-its-first-lines.md)
- [A tail shows a line twice if it is saved again after it was deleted](bug-tail-repeats-resaved.md)
- [A tail repeats a line that was dated ahead, expired, and was sent again](bug-tail-repeats-resent-ahead.md)
- [After a repair, a tail showed cold lines from before it began](bug-tail-shows-cold-lines-after-repair.md)
- [A tail skips a line with no gap on its shard](bug-tail-skipped-once.md)
- [One dataset's expiry made a tail leave out another's new lines](bug-tail-skips-after-dataset-removal.md)
- [While a shard is down, a tail skips its diverted lines](bug-tail-skips-diverted.md)
- [A tail skips a request that was saved just before it began, expired, and was saved again](bug-tail-skips-resent-after-start.md)
- [After a node gets a new disk, a tail drops all of a shard's new lines](bug-tail-stays-blind.md)
- [A tail that is behind on long lines never moves again](bug-tail-stuck-behind-backlog.md)
- [A tail with a costly expression never gets past one batch](bug-tail-stuck-on-one-batch.md)
- [A tail with `extract` never gets past a batch that its fields swell](bug-tail-stuck-on-swollen-batch.md)
- [Beside many small senders, tails deliver a sixth of their lines](bug-tails-beside-small-senders.md)
- [One template holds every node's workers](bug-template-holds-every-worker.md)
- [The terminal cut a sorted export without a word](bug-terminal-cuts-sorted-export-silently.md)
- [Some of the terminal's flags ignore a line's dataset](bug-terminal-does-not-know-dataset.md)
- [Commands leave lines out, and exit 0](bug-terminal-exits-0-without-lines.md)
- [Tests of relays and of shared machines fail under the race detector on a crowded machine](bug-tests-need-a-quiet-machine.md)
- [A test of masks in long lines got 503 under the race detector](bug-tests-of-long-lines-depend-on-speed.md)
- [Five tests had been made easier, with no reason given](bug-tests-were-made-easier.md)
- [Text after a time is stored nowhere](bug-text-after-a-time-is-dropped.md)
- [The page misleads in seven ways](bug-the-page-misleads.md)
- [A third cluster's backup lets an old one bring removed lines back](bug-third-generation-revives-removal.md)
- [A replica that got a batch only from a late retry lets its resend go early](bug-third-replica-keeps-middle-copy.md)
- [Three edits of a drop rule make a resend repeat its made-up lines](bug-three-edits-repeat-made-up-lines.md)
- [With `--time-format`, `ship` takes any date that fits over the line's own](bug-time-format-takes-any-date.md)
- [With `--time-format` alone, a member with a usual name overrules the one that fits](bug-time-format-yields-to-a-usual-name.md)
- [Over TLS, an export waits an hour on a frozen gateway](bug-tls-export-hangs.md)
- [Syslog over TLS loses a sender's last lines when it closes the connection](bug-tls-syslog-close-loses-lines.md)
- [A stack trace is split where a tool has put its time before each line](bug-tools-time-splits-a-trace.md)
- [A complete top lacked a group if its leaders lost lines between two pages](bug-top-loses-a-row-between-pages.md)
- [A complete top lacked a row if a leader lost lines between its two rounds](bug-top-loses-a-row-between-rounds.md)
- [`top` lacks the highest rows, well within the limit on groups](bug-top-misses-spread-groups.md)
- [After one `token create` on a full disk, tokens cannot be listed or revoked by name](bug-torn-token-list.md)
- [A complete table may lack its highest rows](bug-truncated-rows-not-highest.md)
- [A replica stops catching up, and refuses writes, during a shrink or a swap](bug-turn-stays-with-leaving-member.md)
- [Two control members that go back to old copies crash](bug-two-old-control-disks-crash.md)
- [Two old disks give a complete answer without the later lines](bug-two-old-disks.md)
- [Two restores that run at once store a batch on two shards](bug-two-restores-at-once.md)
- [Two tests failed now and then, and both were wrong](bug-two-tests-lag-behind-their-subjects.md)
- [`level:warning`, `a=b&&c=d` and other typed queries are complete and wrong, with no hint](bug-typed-queries-get-no-hint.md)
- [A line that only a stopped node has outlives a delete](bug-unconfirmed-line-outlives-a-delete.md)
- [A change of a setting that was never confirmed undoes a later, confirmed one](bug-unconfirmed-setting-wins.md)
- [`status` said that no lines were cold while the archive was away](bug-uncounted-cold-lines-are-none.md)
- [A time in `BRT`, `ICT` and some other zones was stored hours off](bug-unknown-zone-name-is-utc.md)
- [A pair in a message replaces its request's tenant](bug-unleveled-pair-replaces-tenant.md)
- [A restored copy that counts do not look for doubles unkeyed lines](bug-unmarked-copy-doubles-a-count.md)
- [Any `apply` began a new archive on a bare mount point](bug-unmounted-archive-is-begun-anew.md)
- [A members' certificate that 0.1.0 replaced cannot be revoked](bug-unnoted-certificate-outlives-revoke.md)
- [A level that a stage unpacks loses its word](bug-unpacked-level-loses-its-word.md)
- [A node that reaches control but not its peers is never replaced](bug-unreachable-node-is-kept.md)
- [One caller's unread pages made everybody's searches busy](bug-unread-pages-shut-out-others.md)
- [One bad sector under `map` or `identity` keeps a node down](bug-unreadable-map-stops-node.md)
- [An unset variable widens a delete](bug-unset-variable-widens-a-delete.md)
- [Another cluster's folder is taken at the upgrade from 0.1.0, if its node starts first](bug-unvouched-folder-spreads.md)
- [A node that could not write its receipt panicked](bug-unwritten-receipt-ends-node.md)
- [After an upgrade, nodes that 0.1.0 gave up delete the last copies of lost lines](bug-upgrade-forgets-given-up-nodes.md)
- [A dataset that was removed before the upgrade came back in a restore](bug-upgrade-forgets-removed-dataset.md)
- [After an upgrade, an old delete took lines that it had spared](bug-upgrade-widens-old-delete.md)
- [An upgraded cluster still refuses backlogs beside a missing shard](bug-upgraded-cluster-keeps-blind-survey.md)
- [An upgraded cluster took one dataset's lines for another's first try](bug-upgraded-cluster-loses-second-datasets-copy.md)
- [A gateway that is upgraded after a restore takes backups with no lineage](bug-upgraded-gateway-lacks-the-lineage.md)
- [`stats values(f) by g` passes its deadline](bug-values-by-group-passes-deadline.md)
- [`values(message)` over large lines kills every node](bug-values-of-large-lines-kill-nodes.md)
- [A bucket with versioning kept erased text](bug-versioned-bucket-keeps-erased-text.md)
- [An upload that landed over 2 minutes late could follow "erased"](bug-very-late-upload-follows-erasure.md)
- [A new controller, or a pause, starts the wait for a third copy again](bug-wait-for-third-copy-restarts.md)
- [Some filters after `stats` found nothing](bug-where-after-stats-finds-nothing.md)
- [The stages after `stats` heed neither the deadline nor a client that has left](bug-where-after-stats-passes-deadline.md)
- [Two columns were compared as a column and some text](bug-where-equal-columns-is-silent.md)
- ["Whole trace" drops the query's stage if the clicked line also stores the field](bug-whole-trace-drops-a-stage.md)
- [A few wide lines made all three replicas run out of memory, again at every start](bug-wide-lines-swell-a-segment.md)
- [A node that has lost its map crashes when it hears a witness](bug-witness-wakes-a-node-with-no-map.md)
- [A gateway that was paused stores a keyed retry twice after a change of the rules](bug-woken-gateway-repeats-retry-across-rules.md)
- [A word in a sentence replaced syslog's level](bug-word-in-a-sentence-replaces-a-level.md)
- [A record's message is not read when the record itself comes as text](bug-wrapped-message-is-not-read.md)
- [One wrong clock at `accept-loss` ends the doubt with no acknowledgement](bug-wrong-clock-ends-a-doubt.md)
- [Words after escapes, Hangul, accents, numbers and arrays match wrongly](bug-wrong-matches.md)
- [A settings file could not merge an aliased list](bug-yaml-alias-of-merges-is-refused.md)
- [The test of a yield fails when one thread loses its processor](bug-yield-test-counts-one-stall.md)
- [After a click on the time zone, statistics keep the other zone's times](bug-zone-button-leaves-old-times.md)
- [With a zone down, a busy cluster gives partial answers](bug-zone-outage-under-load.md)
- [A small zone's short outages moved its replicas to the other zones](bug-zone-outages-move-replicas.md)
