# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.
`go generate ./internal/testing/known` writes this list from the entries.

## Open

- [A client with a token can pass a port's memory with half-sent HTTP/2 headers](open/bug-admitted-http2-headers-are-undercounted.md)
- [A busy tail leaves out late lines around an outage or a loss, with a gap](open/bug-busy-tail-skips-late-lines.md)
- [A change of rules beside a missing shard refuses keyed writes](open/bug-change-beside-missing-shard-stops-diverting.md)
- [A running node that goes back can void another node's earlier repair](open/bug-charge-mixes-old-and-new-marks.md)
- [Cold lines cannot be given up with a store that never answers](open/bug-dead-store-with-cold-lines-cannot-be-left.md)
- [A stolen `gateway.pem` stays valid after `credentials revoke`, if an earlier release made it or the client is Java](open/bug-earlier-gateway-certificate-outlives-revoke.md)
- [A page of over 16 MiB lists every shard as missing if lines leave it](open/bug-large-page-misses-every-shard.md)
- [Late evidence of old disks strands a shard that has every line](open/bug-late-evidence-strands.md)
- [Costly searches over many hours do not finish in 2 s](open/bug-long-searches-run-out-of-time.md)
- [A node that dies just at a change of rules holds keyed writes, if control stops too](open/bug-node-dies-at-a-change.md)
- [Two recoveries of control from one old map can give two nodes one ID](open/bug-second-recovery-reuses-an-id.md)
- [`ship` reports the loss of an empty log under logrotate's `renamecopy`](open/bug-ship-reports-loss-of-copied-empty-log.md)
- [Beside a sender whose clock is ahead, a tail leaves out lines that are on time, with a gap](open/bug-tail-skips-beside-wrong-clock.md)

## Cannot be fixed

- [Members that are cut off from control go on honouring a revoked token](open/bug-cut-off-member-honours-revoked-token.md)
- [After a zone dies, shards stay on two copies for 15 minutes](open/bug-dead-zone-waits.md)
- [A pair that has no arbiter is missing while either member is away](open/bug-pair-needs-both.md)
- [With uneven zones, losing one can take two replicas of a shard](open/bug-small-zone-is-left-out.md)
- [With one node dead and another's clock wrong, a new gateway refuses relative ranges](open/bug-two-clocks-that-differ.md)
- [After an upgrade, lines outlive a retention that was raised under 0.1.0](open/bug-upgrade-after-a-raised-retention.md)

## Not reproduced

- [A cluster of three once did not form](open/bug-cluster-once-did-not-form.md)
- [A control member once died of a signal as it started](open/bug-control-once-died-at-its-start.md)
- [A gateway of 0.3.0 once did not stop](open/bug-gateway-once-did-not-stop.md)
- [A gateway once vanished, about when the settings first changed](open/bug-gateway-once-vanished.md)
- [Two long stalls on a crowded machine were never explained](open/bug-unexplained-stalls.md)

## Undecidable

- [Times in `CST` or `IST` are stored hours off](undecidable/bug-ambiguous-zone-is-utc.md)
- [A search that comes before the evidence of a rollback is complete without saved lines](undecidable/bug-answer-before-evidence.md)
- [A damaged copy counts as good for up to a day](undecidable/bug-damage-found-late.md)
- [A shard with one dead node and one disk that stores nothing is not moved to empty nodes](undecidable/bug-dead-beside-a-disk-that-stores-nothing.md)
- [A retry from before receipts repeats if its first try's settings cannot be told](undecidable/bug-first-try-under-forgotten-rules.md)
- [A syslog file's host and a message's first word can look alike](undecidable/bug-host-and-first-word-look-alike.md)
- [A killed `ship` cannot go on with a zstd, xz, bzip2 or tar stream that its disk had no room for](undecidable/bug-killed-ship-loses-stream-larger-than-disk.md)
- [Some lines' times and bounds cannot be known](undecidable/bug-lines-with-two-histories.md)
- [A logger that is named like a level, and stands before the level, is taken for it](undecidable/bug-logger-and-level-look-alike.md)
- [A retry of a request that an earlier release misread, or gave no key, can bring back a deleted line](undecidable/bug-misread-request-undoes-delete.md)
- [If most nodes' clocks are wrong, "the last 30 minutes" are other minutes](undecidable/bug-most-clocks-wrong.md)
- [A loss of power takes a pipe's last lines](undecidable/bug-power-loss-empties-a-pipe.md)
- [A retry is stored twice if all its times lie just after a whole second](undecidable/bug-precise-retry-is-stored-twice.md)
- [Prose that has the shape of a header gives a plain line a wrong time](undecidable/bug-prose-looks-like-a-header.md)
- [A machine that reboots just after another has died leaves their shards missing](undecidable/bug-reboot-beside-dead-peer.md)
- [A retry is stored twice if the gateway that knows of its first try is out of reach](undecidable/bug-refusal-is-out-of-reach.md)
- [A removed gateway that starts beyond a cut within a minute answers without newer lines](undecidable/bug-removed-gateway-restarts-with-standing.md)
- [A request with no key is stored twice if its reply is lost](undecidable/bug-retry-after-a-lost-reply.md)
- [Two disks that go back unseen give a complete answer without saved lines](undecidable/bug-rollback-without-witness.md)
- [A round date in a logged object moves a line that has only a clock](undecidable/bug-round-payload-date-moves-a-line.md)
- [Only clocks order two confirmed changes of a setting that no disk has both seen](undecidable/bug-settings-whose-majorities-do-not-meet.md)
- [`ship` cannot tell whether a log that left no copy had unread lines](undecidable/bug-ship-cannot-see-unread-lines.md)
- [`ship` cannot always tell that a log was overwritten with the same bytes](undecidable/bug-ship-cannot-tell-a-refill.md)
- [`ship` repeats a copy that leaves the same files as new lines would](undecidable/bug-ship-cannot-tell-some-copies.md)
- [`ship` sends a file that only looks like a generation](undecidable/bug-ship-cannot-tell-some-strangers.md)
- [A new writer's text after an unfinished packed stream adds garbled lines](undecidable/bug-ship-garbles-text-after-unfinished-stream.md)
- [A named pipe that is kept open can change its writer while `ship` is down](undecidable/bug-ship-joins-writers-of-kept-pipe.md)
- [`ship` loses a crash loop's lines under `copytruncate`](undecidable/bug-ship-loses-refilled-crash-loop.md)
- [`ship` does not read a directory that came and went before it looked](undecidable/bug-ship-loses-unseen-directory.md)
- [`ship` repeats a generation if its directory is copied between two unseen rotations](undecidable/bug-ship-repeats-copy-between-rotations.md)
- [`ship` repeats a log that is fetched over itself](undecidable/bug-ship-repeats-log-fetched-over-itself.md)
- [`ship` repeats the kept lines of a log that is trimmed at its head](undecidable/bug-ship-repeats-trimmed-log.md)
- [`ship` skips a new numbered log that repeats its neighbour](undecidable/bug-ship-skips-new-numbered-twin.md)
- [`ship` stores a line as two at every `copytruncate` of a buffered log](undecidable/bug-ship-tears-line-at-truncation.md)
- [A stop tears a pipe's line if its writer pauses inside it](undecidable/bug-stopped-ship-tears-paused-line.md)
- [Two disks lose a line, only one is noticed, and the answer is complete](undecidable/bug-two-rollbacks-look-like-one.md)

## Fixed

- [`accept-loss` is not offered when it is needed, or is needed when nothing is lost](fixed/bug-accept-loss-withheld-or-needless.md)
- [One accepted loss covered a later one of the archive](fixed/bug-accepted-loss-covers-later-rewind.md)
- [An access log's size was taken for its status](fixed/bug-access-log-size-is-taken-for-status.md)
- [Adding a filter to a query with stages can change what the query means](fixed/bug-added-filter-changes-stages.md)
- [An address with a port or a full stop, after a syslog clock, is read as the year 2001](fixed/bug-address-with-a-port-is-a-year.md)
- [An admin request's text after its first JSON object is ignored, and audited](fixed/bug-admin-ignores-a-second-request.md)
- [A delete that names two queries removes the lines of the second](fixed/bug-admin-takes-the-last-of-two.md)
- [A delete that a restore brings removes the cluster's expired lines, and keeps them out of later restores](fixed/bug-adopted-delete-takes-a-horizon.md)
- [A retry whose lines are dated ahead is stored twice after a change of the rules](fixed/bug-ahead-dated-retry-crosses-rules.md)
- [A rule makes up its runs before the senders have retried](fixed/bug-alert-catch-up-outruns-shipper.md)
- [An edit that shortens a rule's range leaves some time unseen](fixed/bug-alert-edit-leaves-unseen-time.md)
- [An edit runs a rule in the past, and resolves its alert](fixed/bug-alert-edit-resolves-falsely.md)
- [An edit, or a long outage, forgets all missed runs](fixed/bug-alert-forgets-missed-ranges.md)
- [An alert rule could leave time between its runs' ranges](fixed/bug-alert-misses-lines-between-runs.md)
- [A new webhook is not told of firing alerts](fixed/bug-alert-new-webhook-is-not-told.md)
- [Refused notices hold up a rule's others](fixed/bug-alert-refused-notices-hold-up-others.md)
- [A rule goes on while its lines are refused](fixed/bug-alert-runs-while-lines-are-refused.md)
- [After a short outage, a rule runs before the senders have retried](fixed/bug-alert-short-outage-outruns-shipper.md)
- [After an outage a rule skips most of its runs](fixed/bug-alert-skips-missed-runs.md)
- [One machine's reboot loses every alert's state](fixed/bug-alert-state-lost-with-controller.md)
- [One range that cannot be answered blinds a rule](fixed/bug-alert-sticks-on-a-past-range.md)
- [After a takeover a webhook's last notice stays wrong](fixed/bug-alert-takeover-leaves-webhook-wrong.md)
- [A woken gateway makes an alert fire with no notice](fixed/bug-alert-woken-gateway-swallows-notice.md)
- [If every clock jumps ahead, retention deletes lines early](fixed/bug-all-clocks-jump-ahead.md)
- [Three forms of stuck text and backslashes still ran](fixed/bug-ambiguous-forms-still-run.md)
- [Any change beside a missing shard stops all ingest with keys](fixed/bug-any-change-beside-missing-shard-stops-ingest.md)
- [An `apply` with an unchanged archive makes cold reads partial](fixed/bug-apply-breaks-cold-reads.md)
- [`apply` let an empty archive replace one with cold lines](fixed/bug-apply-drops-archive-with-cold-lines.md)
- [While a shard waits to recover, `apply` takes a stale copy, or no archive](fixed/bug-apply-leaves-archive-during-recovery.md)
- [A delete's record was given up although the archive had it](fixed/bug-archived-delete-is-given-up.md)
- [An OTLP attribute moved a line to another service](fixed/bug-attribute-moves-line-to-another-service.md)
- [The audit says that a patterns reply had no log lines](fixed/bug-audit-omits-pattern-samples.md)
- [A shard stays in two zones after a zone's only node returns slow or unreliable](fixed/bug-avoided-node-keeps-shard-in-two-zones.md)
- [After the clocks go back, a chart labels each day with the day before](fixed/bug-axis-dates-are-a-day-early.md)
- [A backlog waits for cold lines, after any change](fixed/bug-backlog-waits-for-cold-lines.md)
- [Backups with a hole between them pass `--check`](fixed/bug-backup-chain-with-hole.md)
- [A backup hid a loss that nobody had acknowledged](fixed/bug-backup-hides-accepted-loss.md)
- [A backup never ended while cold segments expired](fixed/bug-backup-never-ends-beside-cold-expiry.md)
- [Two parts of a backup in one directory both succeed, and half the lines are gone](fixed/bug-backup-parts-share-a-directory.md)
- [Six parts of a backup starve each other, and all fail](fixed/bug-backup-parts-starve.md)
- [`backup s3://bucket/x` succeeds, and writes to a local folder](fixed/bug-backup-to-a-url.md)
- [A backup to `10.0.0.5:/backups` goes to a local folder of that name](fixed/bug-backup-to-an-address.md)
- [A backup's total has a stray's lines twice](fixed/bug-backup-total-counts-strays-twice.md)
- [After repairs, both sides of a cut have a quorum](fixed/bug-both-sides-of-cut-have-quorum.md)
- [A `_bulk` retry is stored twice if the sender batches it differently](fixed/bug-bulk-retry-rebatched.md)
- [A `_bulk` retry with IDs is stored twice if a document mentions another date](fixed/bug-bulk-with-ids-stored-twice.md)
- [A tail that is refused as busy exits 1, and not 4](fixed/bug-busy-tail-exits-1.md)
- [A syslog file's lines lose a host whose name has a capital](fixed/bug-capitalised-host-is-lost.md)
- [A RELP sender that waits over 90 s for its rate has messages stored twice](fixed/bug-capped-relp-is-saved-late.md)
- [A capped rsyslog with a large backlog has RELP messages stored twice](fixed/bug-capped-rsyslog-blocked-in-a-write.md)
- [Syslog senders that are over their rate hold the memory that other senders need](fixed/bug-capped-syslog-holds-memory.md)
- [A replica that catches up on large batches kills both of its peers](fixed/bug-catch-up-kills-peers.md)
- [A chain of backups erased lines that were sent after a delete](fixed/bug-chain-erases-lines-sent-after-delete.md)
- [A chain of backups lacks the lines of a gateway that was frozen](fixed/bug-chain-misses-lines-of-woken-gateway.md)
- [A chain of backups brought back a removed dataset](fixed/bug-chain-revives-removed-dataset.md)
- [A change beside a dead node holds keyed requests while control is down](fixed/bug-change-beside-dead-node-needs-control.md)
- [`restore --check` says nothing of a missing part, or of lines that expired between two backups](fixed/bug-check-misses-two-holes.md)
- [A gateway that restarts cleanly is partial while control and a node are down](fixed/bug-clean-gateway-restart-loses-standing.md)
- [A click made a query that was refused](fixed/bug-click-after-backslash-is-refused.md)
- [Beside frozen gateways, a read passes its timeout by many seconds](fixed/bug-client-outwaits-its-timeout.md)
- [One host a year ahead makes searches partial and rebuilds slow](fixed/bug-clock-a-year-ahead.md)
- [A line loses its only date, if the object that has it has no message or level](fixed/bug-clock-head-loses-its-date.md)
- [If every clock jumps ahead while control is down, retention deletes lines early](fixed/bug-clocks-jump-unseen.md)
- [A cloned node keeps outdating the real one, and `status --wait` passes](fixed/bug-clone-takes-a-running-nodes-place.md)
- [A store that spoils one request in ten makes every large cold search partial](fixed/bug-cold-read-waits-for-one-request.md)
- [A resend of cold lines is stored twice if the rules have changed](fixed/bug-cold-resend-across-rules.md)
- [With the documented configuration, the Collector drops a backlog of long lines](fixed/bug-collector-drops-a-backlog.md)
- [Each chunk of a large request is judged alone for whose it is](fixed/bug-conflict-saves-part.md)
- [`ship` stores a container's lines hours or decades from the runtime's time](fixed/bug-container-lines-get-wrong-times.md)
- [`search -C` takes 42 s against a timeout of 2 s](fixed/bug-context-ignores-deadline.md)
- [`search -C` with a stage finds no neighbours](fixed/bug-context-ignores-stages.md)
- [Context leaves out a line that is exactly one window later](fixed/bug-context-misses-the-window-end.md)
- [`search -C` finds no neighbours, or fails, for an odd host](fixed/bug-context-of-odd-values.md)
- [On a full disk a control member discards its data, and restarts in a loop](fixed/bug-control-discards-its-data-on-a-full-disk.md)
- [A control member that started with no free inodes discards its data once it has room](fixed/bug-control-drops-data-after-a-failed-start.md)
- [After control loses its data, intact nodes exit as "removed"](fixed/bug-control-reuses-node-ids.md)
- [Three tests of control fail on a slow disk](fixed/bug-control-tests-need-a-quick-disk.md)
- [After shards are added, one node's death makes repair fill every other disk](fixed/bug-copy-after-growth-fills-disks.md)
- [After an outage, one slow shard makes a count lose the healthy ones](fixed/bug-count-beside-slow-shard.md)
- [After an outage, a count by a field with many values stayed partial on a healthy cluster](fixed/bug-count-fails-after-outage.md)
- [A count of 172,800 steps was refused as having over 200,000](fixed/bug-count-refused-under-limit.md)
- [A count is too low once a diverted batch has changed its home](fixed/bug-count-remembers-a-former-home.md)
- [After a crash loop of a whole shard, a busy tail goes on leaving out late lines](fixed/bug-crash-loop-blinds-a-tail.md)
- [`level:critical` misses a line that was sent with that severity](fixed/bug-critical-misses-severity.md)
- [A peer's cursor skips lines after a restored virtual machine has restarted](fixed/bug-cursor-outlives-reverted-memory.md)
- [A diverted try is repeated across a change of the rules](fixed/bug-cut-gateway-diverts-retry-by-old-rules.md)
- [JSON that is cut inside a number gives a field with the wrong number](fixed/bug-cut-json-gives-cut-number.md)
- [A cut list of field names has a hole](fixed/bug-cut-names-have-a-hole.md)
- [A gateway that is cut off from the nodes makes the others refuse its `_bulk` retries](fixed/bug-cut-off-gateway-blocks-bulk.md)
- [A backup through a gateway that missed a restore lets a deleted secret come back](fixed/bug-cut-off-gateway-lacks-the-lineage.md)
- [A gateway and a replica that both missed a delete show its lines](fixed/bug-cut-off-gateway-shows-deleted-lines.md)
- [A table that lacks rows exits 0](fixed/bug-cut-table-exits-0.md)
- [Damage that a node finds as it starts can raise no alert](fixed/bug-damage-at-start-raises-no-alert.md)
- [A date inside a printed object or a quoted value moves its line](fixed/bug-date-in-a-value-moves-a-line.md)
- [A mentioned date moves a line that a runtime or a collector has just stamped](fixed/bug-date-member-moves-container-line.md)
- [Nodes that control does not reach hold keyed requests after a change](fixed/bug-deaf-node-refuses-writes-at-change.md)
- [A delete stops every search while the nodes are cut off from control](fixed/bug-delete-beside-cut-control-stops-searches.md)
- [A delete misses a pushed trace ID in base64](fixed/bug-delete-misses-base64-trace-id.md)
- [A delete misses lines that have just passed the retention](fixed/bug-delete-misses-expired-lines.md)
- [A delete leaves a secret that is the name of a field](fixed/bug-delete-misses-field-names.md)
- [A delete or a growth does not wait for nodes that 0.1.0 gave up](fixed/bug-delete-misses-nodes-given-up-before-an-upgrade.md)
- [A delete misses lines that are dated ahead or long ago](fixed/bug-delete-misses-other-times.md)
- [A delete took the dataset that its query seemed to spare](fixed/bug-delete-takes-excluded-dataset.md)
- [A given-up node brings back lines that a delete should have removed](fixed/bug-delete-undone-by-given-up-node.md)
- [A node whose folder is deleted confirms lines into the deleted log, and is never refilled](fixed/bug-deleted-folder.md)
- [A run of deletes keeps a dead node from being replaced](fixed/bug-deletes-hold-back-repair.md)
- [Another backup of an earlier cluster brings back an expired secret that was deleted](fixed/bug-differing-backup-brings-back-a-secret.md)
- [A lost disk that is put back later undoes a delete](fixed/bug-disk-put-back-after-a-loss.md)
- [A lost disk that is put back after shards were added doubles a count](fixed/bug-disk-put-back-doubles-a-count.md)
- [Two nodes that start once before their disks are mounted strand the shard](fixed/bug-disks-mounted-late.md)
- [A distant gateway's samples of the clocks wander, and a search lacks a line that was just saved](fixed/bug-distant-samples-wander.md)
- [Lines whose field names seldom repeat run every replica out of memory](fixed/bug-distinct-names-kill-nodes.md)
- [A precise retry whose first try was diverted is stored twice after a delete of other lines](fixed/bug-diverted-precise-retry-crosses-delete.md)
- [After a loss, answers about later times are complete without the lost lines](fixed/bug-doubt-misses-lines-dated-ahead.md)
- [Searches stay partial after the retention has passed a restore](fixed/bug-doubt-outlives-retention.md)
- [A drain moves a shard to nodes that still refuse searches](fixed/bug-drain-outruns-delete-records.md)
- [Switching off drained nodes stops the retention](fixed/bug-drained-nodes-stop-retention.md)
- [One dropped line of 1.5 MB killed a gateway](fixed/bug-dropped-long-line-kills-gateway.md)
- [A delete that only counts waits for a frozen gateway](fixed/bug-dry-delete-waits-for-frozen-gateway.md)
- [An attribute that holds a duration dates a record decades ago](fixed/bug-duration-beats-observed-time.md)
- [A duration named `timeSeconds` is rewritten](fixed/bug-duration-taken-for-split-time.md)
- [A threshold on a computed duration matched nothing](fixed/bug-duration-threshold-after-stats-finds-nothing.md)
- [An `accept-loss` for emptied nodes begins an unmounted archive anew](fixed/bug-early-accept-loss-begins-archive-anew.md)
- [After a drop rule has been edited 8 times, a keyed backlog takes a gateway's cores](fixed/bug-edited-drop-rule-stalls-backlog.md)
- [The Elasticsearch API confirms deletions and redactions that it does not do](fixed/bug-elasticsearch-stubs-confirm.md)
- [An election while most nodes are down hides a lone replica's lines](fixed/bug-election-hides-a-lone-replica.md)
- [Two empty replicas prove each other, and answer complete with no lines](fixed/bug-empty-partner-vouches-for-empty-disk.md)
- [Counts that have ended keep their memory on a busy node](fixed/bug-ended-counts-fill-nodes.md)
- [Nodes keep the plan of every tail that has ended](fixed/bug-ended-tails-fill-nodes.md)
- [Of equal unkeyed requests that are retried at two gateways at once, one can be stored twice](fixed/bug-equal-retries-race.md)
- [Statistics by a repeated stack trace kill every node](fixed/bug-error-loop-statistics-kill-all-nodes.md)
- [`level:error` missed errors from journald, Kubernetes and others](fixed/bug-errors-are-stored-under-other-levels.md)
- [A quoted query with `\"~0` in it is refused](fixed/bug-escaped-quote-ends-a-phrase.md)
- [Without credentials, etcd's port answers other web sites](fixed/bug-etcd-port-serves-any-site.md)
- [A resend shows twice beside its expired first try, once its alias has moved](fixed/bug-expired-retry-shows-twice-across-move.md)
- [A resend shows twice beside its expired first try](fixed/bug-expired-retry-shows-twice.md)
- [The test of expiring tokens fails by chance if the tail is slow to start](fixed/bug-expiry-test-races-its-token.md)
- [An export that stops early says that nothing can follow](fixed/bug-export-has-no-next.md)
- [Moving a wide line to another cluster drops all its fields](fixed/bug-export-import-drops-fields.md)
- [An expression with two numbers that start alike misses lines](fixed/bug-expression-with-two-like-numbers.md)
- [Control gives replicas to a disk that still fails](fixed/bug-failing-disk-gets-replicas-back.md)
- [A replica whose disk has failed says that it is busy, and writes are not diverted](fixed/bug-failing-laggard-says-busy.md)
- [A test of diversion fails about once in a hundred runs](fixed/bug-fake-link-wakes-no-call.md)
- [A precise retry is stored twice across a delete, if its first try is hard to find](fixed/bug-far-first-try-crosses-delete.md)
- [A keyed retry with a far time in a message brings back a deleted line after an upgrade](fixed/bug-far-time-retry-undoes-delete.md)
- [A request's first batch can hide that it is another sender's](fixed/bug-first-batch-hides-other-sender.md)
- [The first machine to boot sets the time, though its clock is wrong](fixed/bug-first-machine-up-sets-the-time.md)
- [The first rule reorders an upload that is being saved](fixed/bug-first-rule-reorders-large-upload.md)
- [A request that is saved as the cluster version rises can be stored twice](fixed/bug-first-try-at-a-change-doubles-after-upgrade.md)
- [A retry across a change is stored twice if its first try is out of sight](fixed/bug-first-try-on-a-dropped-node.md)
- [A message's first word becomes the line's host](fixed/bug-first-word-is-the-host.md)
- [A flush failed on a segment that a peer had just replaced](fixed/bug-flush-fails-on-replaced-segment.md)
- [A flush passed a damaged copy that an earlier release had written](fixed/bug-flush-passes-copy-from-before-upgrade.md)
- [`flush` passed an archive that `recover` could not use](fixed/bug-flush-passes-unrecoverable-archive.md)
- [A misplaced shard folder spreads foreign lines to all three copies](fixed/bug-foreign-replica-spreads.md)
- [After control loses its data, a node that stays away can lose its ID](fixed/bug-forgotten-node-loses-its-id.md)
- [A controller that was frozen can commit a shrink that has since been undone](fixed/bug-frozen-controller-commits.md)
- [An HTTP/2 reader that stops reading is never cut off](fixed/bug-frozen-http2-reader-keeps-memory.md)
- [With two datasets, a full disk never freed its expired lines](fixed/bug-full-disk-keeps-expired-datasets.md)
- [Two full disks leave a shard unwritable for good, beside empty nodes](fixed/bug-full-disk-stores-no-epoch.md)
- [Writes do not resume after two disks fill, though there is room again](fixed/bug-full-disks-block-writes.md)
- [A full store could not erase a delete](fixed/bug-full-store-cannot-erase.md)
- [A full store was sent a segment every 3 seconds](fixed/bug-full-store-is-retried-heavily.md)
- [A full store never dropped its expired lines](fixed/bug-full-store-keeps-expired-lines.md)
- [Bytes that were garbled on their way from the store failed a later search](fixed/bug-garbled-download-fails-a-later-search.md)
- [A gateway that is a second behind leaves just-saved lines out of "the last 30 minutes"](fixed/bug-gateway-a-second-behind.md)
- [After `accept-loss`, a gateway beyond a cut answers without the newer lines](fixed/bug-gateway-beyond-a-cut.md)
- [A stolen `gateway.pem` stays valid after `credentials revoke`](fixed/bug-gateway-certificate-outlives-revoke.md)
- [A gateway splits a printed list into backdated lines](fixed/bug-gateway-splits-printed-list.md)
- [Five legal queries keep a gateway busy far past their deadline](fixed/bug-gateway-work-passes-deadline.md)
- [An archive whose store is gone for good cannot be replaced](fixed/bug-given-up-archive-cannot-be-replaced.md)
- [Erased lines came back as blank ones once their delete was given up](fixed/bug-given-up-delete-shows-blank-lines.md)
- [After an archive's history was given up, answers lacked lines that it still had](fixed/bug-given-up-history-hides-kept-lines.md)
- [A given-up node is released with sound lines in a file that it had set aside](fixed/bug-given-up-node-retired-too-soon.md)
- [Lines saved beyond a cut are deleted after `accept-loss`](fixed/bug-given-up-nodes-delete-lines.md)
- [A gateway that connects quickly never greets a node, and rebooted replicas wait for it](fixed/bug-greeting-is-skipped.md)
- [Adding shards repeated retried lines that were dated ahead](fixed/bug-growth-repeats-lines-dated-ahead.md)
- [OTLP over gRPC is refused if it is compressed with `snappy`](fixed/bug-grpc-snappy-is-refused.md)
- [Beside a dead machine, a gateway dates lines by its own wrong clock, and a retention deletes them](fixed/bug-guessed-time-deletes-new-lines.md)
- [A gateway went on refusing reads for 250 ms after a cut](fixed/bug-healed-gateway-goes-by-old-echoes.md)
- [An answer was partial just after the cluster was healthy again](fixed/bug-healthy-cluster-answers-without-standing.md)
- [Hedges triple the load on a slow group of replicas, for good](fixed/bug-hedges-bury-slow-group.md)
- [A flood of held HTTP/2 uploads takes a gateway past 1 GiB](fixed/bug-held-http2-flood-memory.md)
- [A masked label gets its value back from an equal field](fixed/bug-hidden-label-is-unmasked-again.md)
- [A word matches the hidden mark of a batch's sender](fixed/bug-hidden-mark-matches-words.md)
- [Lines from a host named `pm-web1` are stored 12 hours ahead](fixed/bug-host-named-pm.md)
- [A count of hot lines waits for the archive's store](fixed/bug-hot-count-waits-for-store.md)
- [With `hot`, beside a sender whose clock was ahead, a tail left out lines that were on time](fixed/bug-hot-makes-a-tail-skip.md)
- [Clients with no credentials can fill a gateway with half-sent HTTP/2 headers](fixed/bug-http2-headers-are-undercounted.md)
- [An HTTP/2 sender with a backlog stops for 8 s at a time, and so do searches on its connection](fixed/bug-http2-sender-deadlocks.md)
- [Hundreds of HTTP/2 connections with held uploads take a gateway past 1 GiB](fixed/bug-http2-windows-add-up.md)
- [A command that failed ran later, and deleted a newer dataset](fixed/bug-hung-directory-replays-old-apply.md)
- [A node whose writes hung was never replaced](fixed/bug-hung-disk-is-never-replaced.md)
- [A gateway whose disk hangs takes no new map, and honours revoked tokens](fixed/bug-hung-disk-stops-a-gateways-maps.md)
- [A test of a damaged segment paused a second node too soon](fixed/bug-hurt-disk-test-overlaps-two-faults.md)
- [`status` calls a cluster healthy whose disks are full, until a write is tried](fixed/bug-idle-full-disks-look-healthy.md)
- [One node's death strands a shard, if a gateway that has been idle searches just then](fixed/bug-idle-gateway-strands-a-shard.md)
- [Importing an export puts every dataset in `default`](fixed/bug-import-recipe-merges-datasets.md)
- [Several indented objects in one request are stored line by line](fixed/bug-indented-objects-are-fragments.md)
- [An Elasticsearch index name was cut at an escaped slash](fixed/bug-index-name-is-cut-at-escaped-slash.md)
- [A restore that stopped among its deletes is refused when it is run again](fixed/bug-interrupted-restore-is-refused.md)
- [A tail that is interrupted while behind exits 0](fixed/bug-interrupted-tail-hides-its-lag.md)
- [Invalid UTF-8 in a long message comes back changed](fixed/bug-invalid-utf8-comes-back-changed.md)
- [Invalid UTF-8 in a field's name comes back changed](fixed/bug-invalid-utf8-in-a-name.md)
- [Syslog from the host `2001:db8::17` is stored in the year 2001](fixed/bug-ipv6-host-is-a-year.md)
- [Behind a time, a JSON member's name was taken for the level](fixed/bug-json-member-is-taken-for-the-level.md)
- [After an overload, a gateway on a slow link cannot connect to control](fixed/bug-kept-notices-lock-gateway-out.md)
- [A change to parsing makes a keyed retry lose or repeat lines](fixed/bug-keyed-cut-moves.md)
- [A keyed request with several indented objects and a `sent_at` is stored line by line](fixed/bug-keyed-indented-objects-are-fragments.md)
- [A keyed request's lines take a far-off date from a message](fixed/bug-keyed-request-takes-a-future-date.md)
- [A keyed request's plain line may take a time from its message](fixed/bug-keyed-text-keeps-misread-times.md)
- [`kill -9` of `ship` loses lines of a long compressed or UTF-16 pipe](fixed/bug-killed-ship-loses-long-packed-pipe.md)
- [`kill -9` of `ship` loses lines that it has read from a pipe](fixed/bug-killed-ship-loses-piped-lines.md)
- [`kill -9` of `ship` can lose one read from a socket](fixed/bug-killed-ship-loses-socket-read.md)
- [A killed `ship` loses lines that it has unpacked from a large pipe](fixed/bug-killed-ship-loses-unpacked-lines.md)
- [A killed `ship` loses a read where files cannot be spliced or mapped](fixed/bug-killed-ship-loses-unspliced-read.md)
- [`kill -9` of `ship` tears the text of a named pipe whose writer stays](fixed/bug-killed-ship-tears-named-pipe.md)
- [klog lines that `ship` sends have no level](fixed/bug-klog-has-no-level.md)
- [A klog line with one pair had no field](fixed/bug-klog-line-with-one-pair-has-no-field.md)
- [One large machine's wrong clock makes a new retention delete new lines](fixed/bug-large-machine-sets-the-horizon.md)
- [Large replies close a link that other searches share](fixed/bug-large-replies-close-a-link.md)
- [A large sum names every shard as missing if one is dead](fixed/bug-large-sum-waits-for-dead-shard.md)
- [An object's last other copy could go while nobody knew it to be sound](fixed/bug-last-copy-goes-unchecked.md)
- [A restored virtual machine goes unnoticed once a gateway's last batch has expired](fixed/bug-last-mark-expires-first.md)
- [A removal that the store carries out late takes a cold segment](fixed/bug-late-delete-removes-segment.md)
- [A retry across the upgrade is stored twice if a rule goes by a newly read field](fixed/bug-late-pairs-double-retry-under-rules.md)
- [A node that pauses briefly moves "now", and a search lacks a line that was just saved](fixed/bug-late-reading-moves-now.md)
- [A retry that comes over half a retention late can strand a shard needlessly](fixed/bug-late-retry-strands.md)
- [A shard is missing beside two good replicas, if its hedges have just lost and its node then falls silent](fixed/bug-late-silence-is-not-raced.md)
- [An upload that landed after its timeout left deleted text in the store](fixed/bug-late-upload-outlasts-erasure.md)
- [After the clocks jump, "now" is the old time again if most nodes are heard late](fixed/bug-late-wakers-leave-stale-now.md)
- [Lines that were sent again just after their delete could stay hidden](fixed/bug-later-delete-stands-for-a-missing-one.md)
- [A later full backup hides a gap whose lines had expired](fixed/bug-later-full-backup-hides-a-gap.md)
- [The check for leaked goroutines fails by chance on the runtime's own](fixed/bug-leak-check-blames-the-runtime.md)
- [A rebuilt replica is taken for an old copy, and one more hurt disk strands the shard](fixed/bug-learner-refutes-a-repair.md)
- [`level:warning` finds no line that was sent with that level](fixed/bug-level-as-sent-finds-nothing.md)
- [`level>=warning` gets a hint about times](fixed/bug-level-comparison-hints-at-times.md)
- [`overview` and `fields` give too low a count for a level](fixed/bug-level-count-too-low.md)
- [`[Error 1234] TRACE /x`, and `severity=critical` in a sentence, give a wrong level](fixed/bug-level-from-a-message-word.md)
- [A record that has a level gets no fields from the pairs that end its message](fixed/bug-leveled-message-loses-its-pairs.md)
- [Subqueries with a limit kill a gateway](fixed/bug-limited-subquery-kills-gateway.md)
- [A line that is sent after a delete is erased by it](fixed/bug-line-after-delete-is-erased.md)
- [Lines whose times cannot be read keep a banner's time, with no notice](fixed/bug-lines-keep-a-banners-time.md)
- [Lines outlive their dataset's removal just after a delete](fixed/bug-lines-outlive-removal.md)
- [Lines under a mistaken name were acknowledged, and not stored](fixed/bug-lines-under-a-mistaken-name-are-acknowledged.md)
- [A link's query was lost at a sign-in that ended under another name](fixed/bug-link-is-lost-at-sign-in.md)
- [An alert's link, or a row of a second `stats`, opens more lines than were counted](fixed/bug-links-match-inside-arrays.md)
- [Listing field names held a worker, and could not be cancelled](fixed/bug-listing-names-cannot-stop.md)
- [Under "Live", the chart and the fields go by one machine's clock](fixed/bug-live-chart-goes-by-the-date-header.md)
- [A green "Live" lacks lines](fixed/bug-live-misses-lines.md)
- [LogQL's `logfmt` with names found nothing in shipped lines](fixed/bug-logfmt-names-miss-shipped-pairs.md)
- [`| logfmt` runs a value on past a newline](fixed/bug-logfmt-stage-runs-past-newline.md)
- [A Python logger named `alert` makes every line fatal](fixed/bug-logger-is-the-level.md)
- [LogQL reads `a, b or c` otherwise than Loki's grammar](fixed/bug-logql-comma-before-or.md)
- [One LogQL join kills a gateway](fixed/bug-logql-join-kills-gateway.md)
- [Two pushed streams count as one series](fixed/bug-logql-merges-streams.md)
- [A line filter misses text that overlaps a colour code](fixed/bug-logql-misses-text-in-colour-codes.md)
- [A label that one LogQL operand names splits the other's series](fixed/bug-logql-operand-splits-the-other.md)
- [LogQL reads `a or b and c` otherwise than Loki's manual](fixed/bug-logql-or-and-precedence.md)
- [A LogQL parser overwrites `NAME_extracted`](fixed/bug-logql-parser-overwrites-extracted.md)
- [LogQL's parsers give other labels than Loki's](fixed/bug-logql-parsers-give-other-labels.md)
- [LogQL's line filters see only the message of a JSON line](fixed/bug-logql-sees-only-the-message.md)
- [A LogQL selector misses lines of its stream](fixed/bug-logql-selector-misses-its-stream.md)
- [A pair in a pushed line's text splits its stream's series](fixed/bug-logql-series-split-by-other-labels.md)
- [LogQL reads `__tenant_id__` as an absent label](fixed/bug-logql-tenant-label-is-ignored.md)
- [A selector misses a line whose JSON repeats a label such as `log` or `severity`](fixed/bug-loki-label-merges-with-member.md)
- [LogQL's `X-Scope-OrgID` does not narrow a remote, if this cluster has only `default`](fixed/bug-loki-tenant-ignored-in-remote.md)
- [One confirmation from a newer epoch holds up a write that two others have confirmed](fixed/bug-lone-newer-confirmation-blocks-a-write.md)
- [A lone slow search is refused as busy on an idle cluster](fixed/bug-lone-search-is-called-busy.md)
- [A restart of a shard's only member strands it, though it holds every line](fixed/bug-lone-survivor-restarts.md)
- [One line of 60 MiB takes a gateway past 1 GiB](fixed/bug-long-line-fills-gateway.md)
- [A step of over 146 years puts lines in the wrong bucket](fixed/bug-long-step-wrong-bucket.md)
- [Returning nodes undo a loss that was accepted on an old map, and the lines saved since are deleted](fixed/bug-loss-on-a-recovered-map.md)
- [After an accepted loss, a resend repeats lines that a second resend made up](fixed/bug-loss-repeats-twice-made-up-lines.md)
- [After an archive had been lost and begun anew, every backup failed](fixed/bug-lost-archive-ends-backups.md)
- [A store that went back forked the catalog, and a recovered cluster counted lines twice](fixed/bug-lost-commits-fork-the-catalog.md)
- [After every disk is lost, a cluster that had a delete can never be searched again](fixed/bug-lost-delete-record-stops-searches.md)
- [A line that was lost at the time of a delete comes back from a backup](fixed/bug-lost-line-escapes-a-delete.md)
- [A keyed request waits for the records of deletes, for ever if one has been given up](fixed/bug-lost-record-refuses-ingest.md)
- [Losing a zone with half of the nodes and the controller makes searches partial](fixed/bug-lost-zone-lapses-standing.md)
- [A value with Lucene's backslashes finds nothing](fixed/bug-lucene-backslashes-find-nothing.md)
- [One metric by a long made label kills every node](fixed/bug-made-labels-kill-all-nodes.md)
- [Made-up lines with no key stay deleted when they are sent again](fixed/bug-made-up-lines-stay-deleted.md)
- [A node's malformed count is a 400 for the client](fixed/bug-malformed-count-blames-client.md)
- [Hundreds of deletes kept a restore from finishing](fixed/bug-many-deletes-block-restore.md)
- [A table of very many groups is partial at any timeout](fixed/bug-many-groups-are-partial.md)
- [A settings file with tens of thousands of names kept control busy](fixed/bug-many-keys-stall-control.md)
- [A node's memory grows with its replicas](fixed/bug-many-replicas-fill-a-node.md)
- [After many edits and resends, a resend can repeat made-up lines](fixed/bug-many-resends-repeat-made-up-lines.md)
- [A restored virtual machine goes unnoticed once the batch in the marked position has expired](fixed/bug-mark-on-an-expired-position.md)
- [A mask takes a whole later piece of a long line](fixed/bug-mask-blanks-later-piece.md)
- [A chance word in masked text erases a pushed line's service](fixed/bug-mask-erases-pushed-service.md)
- [A mask replaced a level or a host that equalled a masked value](fixed/bug-mask-hits-level-by-chance.md)
- [A field keeps text that is masked in its message](fixed/bug-mask-leaves-prefix-in-field.md)
- [A masked secret stayed in a field](fixed/bug-mask-leaves-secret-in-field.md)
- [A masked token that ended in `=` was stored as a field's name](fixed/bug-mask-leaves-token-as-field-name.md)
- [A masked line shows a repeated key's merged values](fixed/bug-mask-merges-a-repeated-key.md)
- [A mask misses a copy beside a full stop or a slash](fixed/bug-mask-misses-copy-in-a-path.md)
- [A masked value stays in the field `service`](fixed/bug-mask-misses-derived-service.md)
- [A mask misses a member of JSON that gave no fields](fixed/bug-mask-misses-json-that-gave-no-fields.md)
- [A mask misses a member whose name a label has](fixed/bug-mask-misses-member-beside-label.md)
- [A mask that names a field missed that member of a long line](fixed/bug-mask-misses-member-of-long-line.md)
- [A mask misses the objects in an array under its key](fixed/bug-mask-misses-objects-in-array.md)
- [A mask missed text across two pieces of a very long line](fixed/bug-mask-misses-text-across-pieces.md)
- [A mask that matches nothing renames empty fields](fixed/bug-mask-renames-empty-fields.md)
- [A mask with a delimiter, or over a nested object, missed a record](fixed/bug-mask-with-delimiter-misses-record.md)
- [A long array in a masked line filled a gateway](fixed/bug-masked-array-fills-gateway.md)
- [One line could keep a mask busy for good](fixed/bug-masked-line-spins-gateway.md)
- [A masked field of equal value takes a stream's service](fixed/bug-masked-name-takes-pushed-service.md)
- [Masking many names took cubic time](fixed/bug-masked-names-stall-ingest.md)
- [After a delete and a new mask, a retry gives one line two texts](fixed/bug-masked-retry-after-delete-splits-text.md)
- [A masked trace ID stayed in hex](fixed/bug-masked-trace-id-stays-in-hex.md)
- [A member's certificate cannot be revoked](fixed/bug-member-cannot-be-revoked.md)
- [Members never heard control's new addresses](fixed/bug-members-never-hear-controls-addresses.md)
- [A node that is put back with its memory answers without saved lines](fixed/bug-memory-snapshot.md)
- [A line that mentions another tenant goes to that tenant's dataset](fixed/bug-mention-reroutes-line.md)
- [One line that mentions a date makes `ship` store a whole file under it](fixed/bug-mentioned-date-moves-a-file.md)
- [A date that a line mentioned became its time](fixed/bug-mentioned-date-moves-container-line.md)
- [After an upgrade, a keyed request that mentions an old date is refused beside a missing shard](fixed/bug-mentioned-date-stops-diverting.md)
- [A pair in a sentence replaces a field that `ship` adds](fixed/bug-mentioned-service-escapes-rules.md)
- [A `_bulk` request that includes refused documents is stored again if it is retried elsewhere](fixed/bug-merged-bulk-loses-its-key.md)
- [A resend of a rebatched `_bulk` is acknowledged, and not stored](fixed/bug-merged-bulk-resend-is-not-stored.md)
- [Lines outlive a new or shorter retention by more than a quarter](fixed/bug-merged-lines-outlive-retention.md)
- [Over HTTP, a message that starts with a far-off date gives that date to its neighbours](fixed/bug-message-dates-its-neighbours.md)
- [The metrics call shards healthy that `status` calls out of service](fixed/bug-metrics-call-unsearchable-shards-healthy.md)
- [Times, levels and wrapped records are misread, and differently by each route](fixed/bug-misread-inputs.md)
- [A gateway that missed a delete acknowledged lines that stayed hidden](fixed/bug-missed-delete-swallows-resend.md)
- [A loss accepted on a map that missed a growth makes counts too high](fixed/bug-missed-growth-counts-retries-twice.md)
- [A stage that we lack is searched for as text](fixed/bug-missing-stage-is-text.md)
- [A delete with a mistyped path writes its secret to the audit](fixed/bug-mistyped-delete-is-audited.md)
- [`token revoke` exits 0 for a mistyped ID](fixed/bug-mistyped-id-passes-for-revoked.md)
- [Part way through an upgrade, complete counts are too high or too low once a shard is marked as strayed](fixed/bug-mixed-builds-miscount-strays.md)
- [A disk that is mounted under a running node has its log overwritten](fixed/bug-mount-over-a-running-node.md)
- [An alias that moves during an upgrade from 0.3.0 has retries stored twice](fixed/bug-move-during-upgrade-doubles-retries.md)
- [Moving an archive made lines go cold in the one that was left](fixed/bug-move-evicts-into-the-old-archive.md)
- [A failure during a move leaves two replicas on one machine, which acknowledges alone](fixed/bug-move-shares-a-machine.md)
- [`status --wait` waited for a moved control member's old address](fixed/bug-moved-control-blocks-status-wait.md)
- [Control members that all get new addresses elect no controller, and do not say why](fixed/bug-moved-control-says-nothing.md)
- [A moved sender's request is taken for the retry of an equal one](fixed/bug-moved-sender-is-taken-for-retry.md)
- [A shard that is moved off old disks answers without waiting for their witness](fixed/bug-moved-shard-escapes-witnesses.md)
- [A secret that a restore leaves out of one backup comes back from the next in the same command](fixed/bug-named-backup-keeps-no-secret-out.md)
- [Times with a named zone or "p.m." are stored hours off](fixed/bug-named-zones-are-ignored.md)
- [Control created a new cluster while a gateway still had the old one](fixed/bug-new-cluster-outruns-a-gateway.md)
- [After a change of controller, `accept-loss` doubts a survivor that holds everything](fixed/bug-new-controller-doubts-a-whole-survivor.md)
- [A new `signin.key` that could not be read was ignored in silence](fixed/bug-new-sign-in-key-is-ignored.md)
- [A retry by another token or name, or across the upgrade, is stored twice](fixed/bug-new-token-doubles-keyed-retry.md)
- [A node can take over 1 GiB in a flood of writes](fixed/bug-node-passes-a-gibibyte.md)
- [An archive's commit with a null segment makes its reader panic](fixed/bug-null-in-a-catalog-panics.md)
- [A signed number after a time with no zone is read as its offset](fixed/bug-number-is-an-offset.md)
- [A message that is a list of numbers is stored as letters](fixed/bug-number-list-becomes-letters.md)
- [An object after an access log's request replaces its method](fixed/bug-object-replaces-method.md)
- [An object after an access log's request replaces its status](fixed/bug-object-replaces-status.md)
- [One odd element makes an array of records one line](fixed/bug-odd-record-spoils-its-array.md)
- [Odd requests are confirmed, though their lines were dropped or changed](fixed/bug-odd-requests-confirmed-changed.md)
- [After a delete, the backup command of 0.1.0 makes backups that nothing can restore](fixed/bug-old-backup-command-ignores-deletes.md)
- [A tenant's retry is stored twice after an old backup is restored](fixed/bug-old-backup-doubles-tenants-retry.md)
- [A stored batch does not always show whose it is](fixed/bug-old-batch-does-not-show-its-sender.md)
- [A cluster whose archive was emptied removed the next cluster's cold segments](fixed/bug-old-cluster-sweeps-new-clusters-archive.md)
- [A control on old disks replaces a longer retention without asking](fixed/bug-old-control-shortens-retention.md)
- [`apply` changes the rules during an upgrade, until the controller is upgraded](fixed/bug-old-controller-accepts-early-changes.md)
- [One disk that goes back just as a dead fellow is dropped strands its shard](fixed/bug-old-disk-across-a-commit-strands.md)
- [Two old disks revive an ended epoch, whose answers are complete without newer lines](fixed/bug-old-disks-revive-an-epoch.md)
- [After an upgrade, every node ran out of memory while it opened its logs](fixed/bug-old-log-fills-memory.md)
- [A minute of 0.1.0 takes the deletes and growths out of an upgraded cluster's map](fixed/bug-old-release-strips-the-map.md)
- [With no fault at all, an error loop of wide lines made every replica set a segment aside](fixed/bug-old-wide-blocks.md)
- [A backup that has both arrivals of a request is restored with the first, so its lines go early](fixed/bug-one-backup-with-both-arrivals.md)
- [One node's wrong clock moves "now" when all nodes claim one machine](fixed/bug-one-clock-on-cloned-machines.md)
- [One machine acknowledges a line alone](fixed/bug-one-machine-acknowledges.md)
- [Retention stops when all nodes name one machine](fixed/bug-one-machine-stops-retention.md)
- [One node that cannot reach the store makes cold searches partial](fixed/bug-one-node-cut-from-store.md)
- [One dead node hid a diverted first try from its retry](fixed/bug-one-node-down-doubles-diverted-retry.md)
- [One paused node makes a shard missing, in a planned move or on a small cluster](fixed/bug-one-pause-loses-a-shard.md)
- [One replica's odd read error fails a write that two others would save](fixed/bug-one-replica-fails-a-write.md)
- [Ordinary layouts get a wrong level, lose their pairs, or get no status](fixed/bug-ordinary-layouts-are-misread.md)
- [Another cluster's lines come back as a complete answer](fixed/bug-other-clusters-node-answers.md)
- [Without `--state`, another `ship` can end a killed one's text](fixed/bug-other-ship-ends-a-spool.md)
- [If every shard has an outlived copy, a retry gets 200 and its lines go early](fixed/bug-outlived-copy-has-nowhere-to-go.md)
- [In overload, some searches are partial where they should be refused as busy](fixed/bug-overload-answers-partial.md)
- [An operator's own certificate that lists `localhost` fails the documented Prometheus configuration](fixed/bug-own-certificate-hides-localhost.md)
- [A change that ended its caller's access was reported as failed](fixed/bug-own-change-is-audited-as-failed.md)
- [A record's own `line` is taken for logcli's wrapping](fixed/bug-own-line-is-unwrapped.md)
- [After signing out, Back shows the lines again](fixed/bug-page-after-sign-out.md)
- [The page and the terminal show totals and states that are not true](fixed/bug-page-and-terminal-mislead.md)
- [The page answers another question than the one that was clicked](fixed/bug-page-answers-a-narrower-question.md)
- [The page's filters fail on a field named `_exists_` or `_missing_`](fixed/bug-page-cannot-filter-foreign-names.md)
- [Three ways from statistics opened other lines](fixed/bug-page-cell-opens-other-lines.md)
- [A clicked filter gives "Complete, 0 lines"](fixed/bug-page-filter-changes-query.md)
- [The page says "Complete" over other minutes, after the gateway refused the range](fixed/bug-page-fixes-a-range-by-its-own-clock.md)
- [An export, or a long line, hangs the page](fixed/bug-page-hangs.md)
- [The page ignores a link's unknown parameter](fixed/bug-page-ignores-a-links-parameter.md)
- [The page finds no lines for a field that a stage made](fixed/bug-page-ignores-stage-fields.md)
- [The page shows one reader's queries to the next](fixed/bug-page-keeps-anothers-queries.md)
- [The page keeps "Complete" over the last query's lines under a new `stats` query](fixed/bug-page-keeps-verdict-for-stats.md)
- [A click on a level opened none of its lines](fixed/bug-page-level-opens-no-lines.md)
- [The page saves another rule than was meant, or undoes a change](fixed/bug-page-loses-work.md)
- [The page opens other lines than it counted](fixed/bug-page-opens-other-lines.md)
- ["No value stands out" covered values that were not compared](fixed/bug-page-says-no-value-stands-out.md)
- [The page shows what it could not see as nothing](fixed/bug-page-shows-nothing-for-unseen.md)
- [Parts of the page outlive what they describe](fixed/bug-page-shows-stale-parts.md)
- [The page's tail skips lines in silence, and says Live when it is not](fixed/bug-page-tail-skips-silently.md)
- [The page shortened its subquery's range](fixed/bug-page-trims-range-of-subquery.md)
- [The page counts one range and lists another](fixed/bug-page-wrong-ranges.md)
- [`accept-loss` takes one of a pair to hold everything on an old map, and the lines saved since are deleted](fixed/bug-pair-on-a-recovered-map.md)
- [A request's panic ends its member](fixed/bug-panic-ends-its-member.md)
- [A flood of long queries was parsed far past its deadline](fixed/bug-parsing-comes-before-admission.md)
- [After any change of the rules, some keyed requests are not diverted](fixed/bug-past-rule-change-stops-diverting.md)
- [A pasted option or negative number misses its line after some punctuation](fixed/bug-pasted-minus-after-punctuation.md)
- [Pasted JSON does not find the record that it came from](fixed/bug-pasted-record-misses-its-line.md)
- [Pasted `localhost:8080`, `/api/` and `-5` are read as syntax](fixed/bug-pasted-text-is-syntax.md)
- [A pattern's own query got 400 after a stage](fixed/bug-pattern-query-refused-after-a-stage.md)
- [Opposite outcomes are one pattern, and lines with no message are all one](fixed/bug-patterns-hide-what-happened.md)
- [A pattern's query gets HTTP 400 if its text closes a slash or quote of the search](fixed/bug-patterns-query-is-refused.md)
- [A gateway that was paused goes by old datasets and roles](fixed/bug-paused-gateway-keeps-old-datasets.md)
- [A paused machine stores text that a new rule masks](fixed/bug-paused-machine-skips-new-rules.md)
- [A node that was paused during a move dropped lines by the old archive](fixed/bug-paused-node-evicts-into-left-archive.md)
- [An object in a line's message replaces the line's time](fixed/bug-payload-gives-the-time.md)
- [A pino record with two of Python's names gets the next level up](fixed/bug-pino-record-on-python-scale.md)
- [Some of other tools' habits are searched for as text, with no hint](fixed/bug-plain-looking-habits-get-no-hint.md)
- [The test of queries fails by chance on a network with two stars](fixed/bug-plain-matcher-knows-one-star.md)
- [The check that the fault tool catches a skipped barrier fails by chance](fixed/bug-planted-bug-is-missed-by-chance.md)
- [A precise retry is stored twice across a delete of other lines](fixed/bug-precise-retry-doubles-across-a-delete.md)
- [A precise retry is stored twice if control stops while adding shards](fixed/bug-precise-retry-doubles-at-a-fence.md)
- [A retry with no key is stored twice while a delete of other lines spreads](fixed/bug-precise-retry-doubles-during-other-delete.md)
- [The backup of an earlier cluster brings back an expired secret that was deleted](fixed/bug-predecessors-backup-brings-back-a-secret.md)
- [The alert that the page proposes does not fit its range](fixed/bug-proposed-alert-does-not-fit-its-range.md)
- [Gateways went by a sign-in provider's old addresses until they restarted](fixed/bug-provider-changes-need-a-restart.md)
- [A pushed line with an empty `time`, and then another, reads back changed](fixed/bug-pushed-text-changes-repeated-time.md)
- [A Python record's errors were stored as warnings](fixed/bug-python-record-on-pino-scale.md)
- [After a first message that comes in two reads, Python's syslog is held back and glued into one line](fixed/bug-python-syslog-is-glued.md)
- [Python's `SysLogHandler` loses its message's first word to the host](fixed/bug-python-syslog-loses-first-word.md)
- [Quiet senders wait for seconds while others replay a backlog](fixed/bug-quiet-senders-wait.md)
- [A quota went by a dataset's share of a request's lines](fixed/bug-quota-goes-by-line-count.md)
- [A quoted piece of JSON is refused](fixed/bug-quoted-json-is-refused.md)
- [Cold reads are raced while their bytes are arriving](fixed/bug-races-slow-a-narrow-store.md)
- [A search that reaches past the retention gives no notice](fixed/bug-range-past-retention.md)
- [A range between two times of day in one second lasts a day](fixed/bug-range-within-a-second.md)
- [A rate for a mistyped name is accepted in silence](fixed/bug-rate-for-a-mistyped-name.md)
- [One replica's odd read error was reported as a malformed batch](fixed/bug-read-error-called-bad-batch.md)
- [Lines of a dataset that was just added again escape a delete](fixed/bug-readded-dataset-lines-escape-delete.md)
- [Lines with no key repeat when their dataset is removed and added again](fixed/bug-readded-dataset-repeats-precise-lines.md)
- [The lines of a dataset that was removed and added again stayed in the archive](fixed/bug-readded-dataset-stays-in-archive.md)
- [A test takes a member that has exited for running](fixed/bug-reaped-process-seems-to-run.md)
- [A reboot that takes the controller with it, soon after a node's death, leaves their shards missing](fixed/bug-reboot-with-the-controller-strands.md)
- [After one recovery, every later replica needed the store before it answered](fixed/bug-recovered-shard-needs-store-for-good.md)
- [A recovered cluster surveys its shards before they have the archive](fixed/bug-recovery-leaves-empty-survey.md)
- [A shard's recovery skips flushed lines whose arrival lies ahead](fixed/bug-recovery-skips-arrivals-ahead.md)
- [After `recover`, retention lagged by the age of the last change of settings](fixed/bug-recovery-turns-retention-back.md)
- [A recovery undid a revocation or a longer retention that had been confirmed](fixed/bug-recovery-undoes-a-confirmed-change.md)
- [A keyed retry is stored twice if cluster version 5 dates a line otherwise](fixed/bug-redated-retry-crosses-upgrade.md)
- [On a busy machine, a member redials dead nodes faster than its limit](fixed/bug-redials-pass-their-rate.md)
- [Some 503s lack `Retry-After`, and the API's description differs from the gateway](fixed/bug-reference-contradicts-gateway.md)
- [Another sender's equal request is taken for a retry, and a tail misses it](fixed/bug-refusal-taken-by-another-sender.md)
- [Refusals did not follow the sender's protocol](fixed/bug-refusals-ignore-the-protocol.md)
- [A write that the new rules refused is finished beside its retry](fixed/bug-refused-division-is-finished-beside-its-retry.md)
- [A request with no key that is sent again after a refusal and a delete is lost](fixed/bug-refused-request-stays-deleted.md)
- [A refused request is stored twice once its tenant has moved](fixed/bug-refused-retry-doubles-across-dataset-move.md)
- [A passing refusal of `If-Match` leaves an hour's uploads unfenced](fixed/bug-refused-trial-ends-fencing.md)
- [A node that returns after a loss deletes the last copy of the lost lines](fixed/bug-released-replica-deletes-last-copy.md)
- [Made-up lines stand for a first try that was never made](fixed/bug-remainder-stands-for-wrong-try.md)
- [A retry after a new mask splits counts from searches](fixed/bug-remasked-retry-splits-count-from-search.md)
- [After a dataset's removal, a resumed tail misses expired lines with no gap](fixed/bug-removal-hides-a-tails-gap.md)
- [A gateway that is removed or emptied at once leaves no marks behind](fixed/bug-remove-gateway-skips-positions.md)
- [`status --wait` waits for a control member that was removed](fixed/bug-removed-control-blocks-status-wait.md)
- [An upload is acknowledged into a dataset that has been removed](fixed/bug-removed-dataset-acknowledges-upload.md)
- [A resend repeats made-up lines once the others' dataset is removed](fixed/bug-removed-dataset-doubles-made-up-lines.md)
- [Removing a dataset gives open tails a false gap](fixed/bug-removed-dataset-gives-tails-a-gap.md)
- [Removing a dataset made replicas forgive a lost batch of any dataset](fixed/bug-removed-dataset-hides-rollback.md)
- [A rule that has been removed can still fire](fixed/bug-removed-rule-fires.md)
- [A restore leaves out lines that had expired, had been sent again, and were live at a delete](fixed/bug-renewed-lines-are-left-out.md)
- [A batch that is renewed after the upgrade is repeated at a move](fixed/bug-renewed-old-batch-doubles-at-move.md)
- [Repair can give a node more replicas than its disk will hold](fixed/bug-repair-fills-a-disk.md)
- [A repair counts though a gateway knows of a saved batch that no replica has](fixed/bug-repair-lacks-a-saved-batch.md)
- [Repeating an unconfirmed removal exits 0](fixed/bug-repeated-apply-confirms-removal.md)
- [A wrapped record with its `body` or `line` twice loses the second](fixed/bug-repeated-body-is-dropped.md)
- [A delete that is repeated after its record was given up awaits no node](fixed/bug-repeated-delete-is-not-fenced.md)
- [A logged `time` displaced the logger's own](fixed/bug-repeated-time-member-moves-line.md)
- [Members lost a control whose machines had all been replaced](fixed/bug-replaced-control-is-lost-to-members.md)
- [Lines that a replaced node gives back are counted twice, if shards were added meanwhile](fixed/bug-replaced-node-doubles-a-count.md)
- [A node that was replaced before a loss brings back lines that a later delete would have removed](fixed/bug-replaced-node-undoes-a-delete.md)
- [A replaced node with a damaged log deletes the last copy of lost lines](fixed/bug-replaced-node-without-its-record.md)
- [A restore that was run twice lets an expired, deleted secret come back](fixed/bug-rerun-restore-disarms-a-delete.md)
- [A diverted request with old or future times goes early, if it is resent both before and after the retention](fixed/bug-resend-after-diversion-goes-early.md)
- [A resend of lines that are dated ahead undoes a delete, after a recovery](fixed/bug-resend-after-recovery-undoes-delete.md)
- [On one or two shards, a resend waits for a lagging horizon](fixed/bug-resends-use-up-a-small-cluster.md)
- [Lines that a rule dropped, and that are sent again, lose their place among equal times](fixed/bug-resent-dropped-lines-lose-their-order.md)
- [Lines that are resent after their retention never reach a replica that missed the write](fixed/bug-resent-lines-miss-a-replica.md)
- [A restart just after another node has died leaves their shards missing](fixed/bug-restart-beside-dead-peer.md)
- [Two restores at once can store a batch twice if nodes restart while a gateway is stalled](fixed/bug-restart-forgets-a-restores-intent.md)
- [After all of a shard's replicas restart, a tail leaves out late lines that it had not read](fixed/bug-restart-makes-tail-drop-late-lines.md)
- [A node that restarts on a full disk cannot answer](fixed/bug-restart-on-full-disk.md)
- [A restart of control beside many dead nodes stops the shards that work](fixed/bug-restarted-control-stops-healthy-shards.md)
- [A restore into a cluster that went back and grew again makes counts too high](fixed/bug-restore-after-growing-again.md)
- [A lost disk that is put back after added shards and a restore doubles unkeyed lines in counts](fixed/bug-restore-and-disk-double-a-count.md)
- [A restore applied one cluster's removal of a dataset to another's lines](fixed/bug-restore-applies-other-clusters-removal.md)
- [Lines that are restored back from another cluster are counted twice](fixed/bug-restore-back-counts-twice.md)
- [A restore just after a network cut loses lines that are acknowledged later](fixed/bug-restore-beside-a-cut.md)
- [A restore while a node is down makes a grown cluster's counts slow, and partial](fixed/bug-restore-beside-a-down-node-slows-counts.md)
- [A restore that began during a delete escaped it](fixed/bug-restore-beside-delete-escapes-it.md)
- [A restore brings back lines that had expired when they were to be deleted](fixed/bug-restore-brings-back-expired-secret.md)
- [A restore counts deleted lines as restored](fixed/bug-restore-counts-deleted-lines.md)
- [A restore deletes the cluster's own lines, and does not say so](fixed/bug-restore-deletes-live-lines.md)
- [After a loss, a restore applies another cluster's deletes unasked](fixed/bug-restore-deletes-lost-lines.md)
- [A retry that is dated ahead is stored twice after a change of rules and a restore](fixed/bug-restore-doubles-ahead-dated-retry.md)
- [A retry that comes just as a restore begins is stored twice](fixed/bug-restore-doubles-retry-of-first-sender.md)
- [A restore forgets that an alias has moved, if it once moved alike](fixed/bug-restore-forgets-alias-move.md)
- [Under rules, a restore forgot its idempotency keys](fixed/bug-restore-forgets-keys-under-rules.md)
- [A retry is stored twice if its alias has moved since the backup](fixed/bug-restore-forgets-moved-alias.md)
- [A restored cluster takes over its backups' deletes, but not their removals](fixed/bug-restore-forgets-removal.md)
- [A restore into a dataset makes a live sender's retry count as new](fixed/bug-restore-into-doubles-live-retry.md)
- [A backup cannot be restored into its own cluster, if that has gone back to fewer shards](fixed/bug-restore-into-own-smaller-cluster.md)
- [A restore gives a request that was sent again its first arrival, so its lines go early](fixed/bug-restore-keeps-first-arrival.md)
- [A restore leaves out lines that were never in the cluster, and that no delete touched](fixed/bug-restore-leaves-out-lines-never-imported.md)
- [A restore leaves out lines that an earlier restore had brought back before a delete](fixed/bug-restore-leaves-out-revived-lines.md)
- [A restore lost the page's alert rules](fixed/bug-restore-loses-page-alerts.md)
- [A part with no shard could not be restored](fixed/bug-restore-refuses-empty-part.md)
- [Lines that are restored under a name that was used before arrive anew](fixed/bug-restore-renews-lines-under-reused-name.md)
- [An older cluster shows the hidden labels of a newer backup](fixed/bug-restore-shows-hidden-labels.md)
- [A restore undid a delete that had found no line, without its notice](fixed/bug-restore-silently-undoes-empty-delete.md)
- [`restore` says that it restored lines, and restores none](fixed/bug-restore-skips.md)
- [Setting a retention deletes restored lines without asking](fixed/bug-restore-then-retention.md)
- [A damaged manifest brought deleted lines back](fixed/bug-restore-trusts-damaged-manifest.md)
- [A restore undid a sign-out](fixed/bug-restore-undoes-sign-out.md)
- [A restored chain could lack a line that had been sent again](fixed/bug-restored-chain-once-lacked-its-line.md)
- [A restored cluster stores a retry twice, if the first cluster had an election](fixed/bug-restored-history-keeps-foreign-eras.md)
- [Lines that are restored while senders write stay for up to twice the retention](fixed/bug-restored-lines-outlive-retention.md)
- [The parts of one restore refused each other's lines](fixed/bug-restored-parts-refuse-each-other.md)
- [A resumed backup keeps lines that were deleted meanwhile](fixed/bug-resumed-backup-keeps-deleted-lines.md)
- [A resumed backup kept part of a removed dataset](fixed/bug-resumed-backup-keeps-removed-dataset.md)
- [A retention that was turned off comes back and deletes lines](fixed/bug-retention-comes-back.md)
- [The dry run of a retention counts lines that were deleted](fixed/bug-retention-counts-deleted-lines.md)
- [Damage to a commit from before the last snapshot hid a shard's cold lines](fixed/bug-retired-nodes-old-commit-hides-cold-lines.md)
- [A keyed retry that crosses an upgrade can bring back a deleted line](fixed/bug-retry-across-upgrade-undoes-delete.md)
- [A refused request with no key is stored twice if its retry goes to another gateway](fixed/bug-retry-at-another-gateway.md)
- [A retry after the retention is acknowledged, and goes with its first copy, while the horizon lags](fixed/bug-retry-beside-lagging-horizon.md)
- [A keyed retry is stored twice, or undoes a delete, after a change of the datasets](fixed/bug-retry-crosses-dataset-change.md)
- [A retry from before receipts is stored twice after any change of rules, and undoes a delete](fixed/bug-retry-from-before-receipts-repeats.md)
- [A late retry is acknowledged, and deleted seconds later](fixed/bug-retry-past-horizon.md)
- [A retry is stored anew if all its lines went to a dataset that has been removed](fixed/bug-retry-revives-removed-dataset.md)
- [A retry makes up for lines that were dropped from another sender's equal request](fixed/bug-retry-takes-any-stored-division.md)
- [A restored virtual machine that goes on working hides the lines that it lost](fixed/bug-revert-outruns-its-mark.md)
- [A revoked token works again after control loses its data](fixed/bug-revocation-is-forgotten.md)
- [`token revoke` says "Revoked", and the token still works](fixed/bug-revoke-confirms-nothing.md)
- [A revoked admin token changes the settings as a short cut heals](fixed/bug-revoked-admin-changes-settings.md)
- [A revoked sender goes on storing lines](fixed/bug-revoked-sender-goes-on.md)
- [After a recovery, a member keeps a map that is not control's](fixed/bug-rival-map-keeps-its-version.md)
- [An open tail skips a dataset that its role has gained](fixed/bug-role-tail-skips-new-dataset.md)
- [A restored virtual machine goes unnoticed just before its lost batch expires](fixed/bug-rough-mark-passes.md)
- [A row with an odd value can open other lines than it counted](fixed/bug-row-beside-array-opens-other-lines.md)
- [A request is stored twice if the rules change beside a paused node](fixed/bug-rule-change-beside-paused-node-doubles.md)
- [A rule loses an unquoted `!` term](fixed/bug-rule-loses-its-negation.md)
- [A drop rule took lines that its query spared](fixed/bug-rule-misreads-levels.md)
- [A rule with a stage on an array gave a retry other batches across an upgrade](fixed/bug-rule-on-arrays-doubles-retry.md)
- [A rule that seems to spare a dataset is accepted](fixed/bug-rule-takes-excluded-dataset.md)
- [Rules take broken JSON behind a prefix for a line with no fields](fixed/bug-rules-miss-broken-json-behind-prefix.md)
- [A rule misses a field that lies far into a line of over 8 MiB](fixed/bug-rules-miss-far-fields-of-pieces.md)
- [A rule misses the members of a record that is past the limits on fields](fixed/bug-rules-miss-members-past-limits.md)
- [A rule on most fields misses a shipped record of over 8 MiB](fixed/bug-rules-miss-pieces-by-other-fields.md)
- [Rules miss a line that `ship` sends in pieces](fixed/bug-rules-miss-pieces-of-a-line.md)
- [With eight machines whose clocks differ a little, a search up to now lacks a line that was just saved](fixed/bug-sample-narrows-the-clocks.md)
- [A minority of wrong clocks moves "now"](fixed/bug-sample-of-clocks-moves-now.md)
- [Control on old disks accepts a stale edit of a saved search](fixed/bug-saved-search-edit-undone-by-old-control.md)
- [A test of patterns fails by chance, with a count that is too low](fixed/bug-search-tests-share-a-port.md)
- [Legal searches made nodes and gateways run out of memory](fixed/bug-searches-fill-memory.md)
- [The test of SeaweedFS failed when the store answered 500](fixed/bug-seaweedfs-race-has-no-winner.md)
- [A second `accept-loss` merges two folders that deny each other](fixed/bug-second-accept-loss-merges-folders.md)
- [Lines that went cold in a second archive could not be read](fixed/bug-second-archive-orphans-cold-lines.md)
- [A retry by a second role or alias is repeated at a move](fixed/bug-second-carrier-doubles-at-move.md)
- [A node that failed twice had its shrink committed at once](fixed/bug-second-failure-commits-at-once.md)
- [A lost disk that is put back doubles a count for good, if the shard has had another loss since the growth](fixed/bug-second-loss-hides-strays.md)
- [An accepted loss is undone by an earlier one that control has missed, if its clock has gone back](fixed/bug-second-loss-on-an-earlier-clock.md)
- [A test of a count's second pass fails on a crowded machine](fixed/bug-second-pass-test-needs-a-quick-machine.md)
- [A second restore says that lines' age counts from it, though they go at the first one's time](fixed/bug-second-restore-claims-a-new-age.md)
- [A second restore into a new cluster brings back an expired secret that was deleted](fixed/bug-second-restore-forgets-a-delete.md)
- [A second run of a restore forgets the upgrade](fixed/bug-second-restore-forgets-upgrade.md)
- [On one shard, a second restore leaves a resent request its first arrival, so its lines go early](fixed/bug-second-restore-keeps-first-arrival.md)
- [A second `stats`' row for `[main]` also opens `[main`](fixed/bug-second-stats-joins-bracketed-values.md)
- [Only the first part of a body is stored, under a success reply](fixed/bug-second-stream-dropped.md)
- [One sender's request is taken for another's retry](fixed/bug-second-tenant-is-taken-for-retry.md)
- [Turning on credentials stopped control for good](fixed/bug-securing-a-cluster-ends-control.md)
- [One sender gets two shares by using two ports](fixed/bug-sender-has-two-names.md)
- [Half-sent handshakes can fill a gateway through its gRPC, syslog and RELP ports](fixed/bug-sender-ports-have-no-memory-rule.md)
- [A sender gave up before its refusal came, and its retry was stored twice](fixed/bug-sender-times-out-before-its-refusal.md)
- [A settings file's aliases take all of control's memory](fixed/bug-settings-aliases-kill-control.md)
- [One bad disk or unreachable node keeps a shard "forming" for good](fixed/bug-shard-stays-forming.md)
- [`ship --follow` abandons a named pipe when its writer restarts](fixed/bug-ship-abandons-named-pipe.md)
- [`--field log=access` becomes the message of a JSON line that has none](fixed/bug-ship-added-field-becomes-message.md)
- [`ship` skips unread lines that a log and a tar archive both have](fixed/bug-ship-and-archive-leave-lines-to-each-other.md)
- [`ship` loses or repeats lines under logrotate's `olddir`](fixed/bug-ship-and-olddir.md)
- [A backup made while `ship` is stopped makes it send a rotated file again](fixed/bug-ship-backup-takes-cursor.md)
- [`ship` says that a container's cut line is not UTF-8](fixed/bug-ship-calls-cut-container-line-not-utf8.md)
- [Two hosts with copies of one `ship` state store equal lines once](fixed/bug-ship-cloned-state.md)
- [`ship --follow` closes a deleted log that its program still writes](fixed/bug-ship-closes-deleted-log-with-writer.md)
- [`ship` sends a compressed copy of a live log, and a generation that is unpacked beside itself](fixed/bug-ship-compressed-copies.md)
- [`ship` stores a container's long line as two if the log rotates between its pieces](fixed/bug-ship-container-line-across-rotation.md)
- [`ship --follow` repeats a UTF-16 log that is copied and truncated](fixed/bug-ship-copied-utf16-log.md)
- [`ship` cuts the datagrams of a socket on standard input](fixed/bug-ship-cuts-datagrams.md)
- [`ship` stores a line that is still being written as two](fixed/bug-ship-cuts-line-being-written.md)
- [`ship` stores a container's cut line as two if its directory is replaced by a copy](fixed/bug-ship-cuts-line-in-copied-directory.md)
- [`ship` loses or repeats rotated lines if the log's name has a date or a number, or is a link](fixed/bug-ship-dated-or-numbered-names.md)
- [`ship` dates a file by a date that one line mentions](fixed/bug-ship-dates-file-by-mention.md)
- [`ship` dates a file without times by a date that two lines mention](fixed/bug-ship-dates-file-by-two-mentions.md)
- [After a restart, `ship` dates a line that has no time by the last line, however old](fixed/bug-ship-dates-lines-before-restart.md)
- [After `kill -9`, a piped line with no time takes the dead run's last time](fixed/bug-ship-dates-piped-line-before-kill.md)
- [`ship --follow` repeats a generation when the logs' directory is replaced by a copy](fixed/bug-ship-directory-replaced-by-copy.md)
- [`ship` takes `**` for `*`](fixed/bug-ship-double-star-is-one-level.md)
- [`ship` stores rotated files with equal text as one](fixed/bug-ship-drops-equal-generations.md)
- [`ship` drops some members of Docker lines and OTLP exports](fixed/bug-ship-drops-members-of-envelopes.md)
- [`ship` adopts a subdirectory for a log that it once saw empty](fixed/bug-ship-empty-log-adopts-subdirectory.md)
- [`ship` exits 1 after ordinary rotation, and 0 when unread files vanish](fixed/bug-ship-exit-status-misjudges-loss.md)
- [`ship --follow` exits 0 on a pipe that it cannot read](fixed/bug-ship-exits-0-on-unreadable-pipe.md)
- [`ship --follow` says nothing of an archive that was cut short](fixed/bug-ship-follow-hides-cut-archive.md)
- [`ship --follow` never sends a last line that has no newline](fixed/bug-ship-follow-holds-last-line.md)
- [`ship` sends logs again if their folder is absent when it starts](fixed/bug-ship-forgets-absent-files.md)
- [`ship` garbles one line in each read of ISO-2022-JP](fixed/bug-ship-garbles-shifting-encodings.md)
- [`ship` garbles UTF-8 that is appended to a UTF-16 file](fixed/bug-ship-garbles-utf8-after-utf16.md)
- [`ship` reads a zone such as CST as the machine's own, and says nothing](fixed/bug-ship-guesses-zone-in-silence.md)
- [A dead mount beside a log's directory hangs `ship`](fixed/bug-ship-hangs-beside-dead-mount.md)
- [A piped container's unfinished line holds back 16,384 records](fixed/bug-ship-holds-more-of-a-pipe.md)
- [A container's unfinished stdout line keeps `ship` from sending its stderr lines](fixed/bug-ship-holds-stderr-behind-unfinished-stdout.md)
- [One wide record stops `ship` for good](fixed/bug-ship-jams-on-one-wide-record.md)
- [`ship` reads the files of a tar archive as one text](fixed/bug-ship-joins-archived-files.md)
- [After `kill -9`, `ship` joins a named pipe's new writer to the old one's text](fixed/bug-ship-joins-new-writer-to-spool.md)
- [`ship` joins php-fpm's access lines, and log4j's default layout, to the event before them](fixed/bug-ship-joins-other-loggers-lines.md)
- [`ship` joins parts of two lines after `copytruncate`](fixed/bug-ship-joins-parts-of-two-lines.md)
- [`ship` joins requests to an earlier line](fixed/bug-ship-joins-requests-to-an-earlier-line.md)
- [`ship` stops in silence while another user's program writes to a deleted log](fixed/bug-ship-leaves-hidden-writer-in-silence.md)
- [`ship` repeats a log that is copied and truncated after it has had another name](fixed/bug-ship-log-with-a-second-name.md)
- [`ship` loses generations of a compressed log that rotates during the upgrade from 0.1.0](fixed/bug-ship-loses-archive-generations-at-upgrade.md)
- [`ship` can lose a generation of a crash loop that is compressed twice in quick succession](fixed/bug-ship-loses-compressed-crash-loop.md)
- [`ship` skips a crash loop's lines after its directory is copied twice](fixed/bug-ship-loses-crash-loop-after-two-copies.md)
- [`ship --follow` loses a crash loop's generation under logrotate's `extension`](fixed/bug-ship-loses-crash-loop-with-extension.md)
- [`ship` loses a log whose directory moves under another parent](fixed/bug-ship-loses-directory-under-another-parent.md)
- [`ship` loses the lines of a log that it saw empty, under `copytruncate` with `olddir`](fixed/bug-ship-loses-empty-logs-copy-in-olddir.md)
- [`ship` takes a crash loop's generation for a copy of an archive with the same text](fixed/bug-ship-loses-generation-equal-to-archive.md)
- [`ship` loses generations with unusual names in a directory that was replaced by its copy](fixed/bug-ship-loses-generation-in-copied-directory.md)
- [`ship` reads only the first of several joined tar archives](fixed/bug-ship-loses-joined-tars.md)
- [After a stop inside a compressed pipe, `ship` loses the next writer's text](fixed/bug-ship-loses-next-writer-after-packed-stream.md)
- [After UTF-16 on a kept pipe, `ship` loses a compressing writer whose first read gives no text](fixed/bug-ship-loses-packed-writer-after-utf16.md)
- [`ship --follow` skips a crash loop's generation under logrotate's `renamecopy`](fixed/bug-ship-loses-renamecopy-generation.md)
- [`ship` loses what a program writes to its log in a renamed directory](fixed/bug-ship-loses-renamed-directory.md)
- [`ship` loses lines of a log that is written compressed, when it rotates](fixed/bug-ship-loses-rotated-live-archive.md)
- [`ship` loses lines if a log is rotated and its directory renamed before it looks](fixed/bug-ship-loses-rotation-in-renamed-directory.md)
- [`ship` loses a copy's last line, which waits until rotation deletes it](fixed/bug-ship-loses-waiting-last-line.md)
- [`ship` sends `app.log.9` before `app.log.10`](fixed/bug-ship-misorders-generations.md)
- [`ship` stores a bzip2 file of a level below 9 as if it were text](fixed/bug-ship-misreads-bzip2.md)
- [`ship` misses the records of a long indented list whose name has a quote in it](fixed/bug-ship-misses-list-with-quoted-name.md)
- [Without `--state`, a restarted `ship` may miss its own spool](fixed/bug-ship-misses-own-spool.md)
- [`ship` misses a file that it last saw empty, and that was then written and renamed](fixed/bug-ship-misses-renamed-empty-file.md)
- [`ship` sends nothing if a glob names more files than it may have open](fixed/bug-ship-more-files-than-descriptors.md)
- [`ship` stores lines an hour late, if their log is copied just after the clocks went back](fixed/bug-ship-moves-a-copy-to-the-second-pass.md)
- [On a full disk, `ship` fails at every start and never sends its outbox](fixed/bug-ship-never-sends-on-full-disk.md)
- [`ship` skips a new file's first lines if a deleted file had the same](fixed/bug-ship-new-file-takes-dead-cursor.md)
- [`ship` skips compressed generations after an upgrade, or when a name is widened to a glob](fixed/bug-ship-new-glob-hides-generations.md)
- [An old generation hides the loss of a log that `ship` saw empty](fixed/bug-ship-old-generation-hides-empty-logs-loss.md)
- [`ship` sends waiting lines to the next command's dataset](fixed/bug-ship-outbox-goes-to-another-dataset.md)
- [`ship` gives the time of shipping to records whose message has a time](fixed/bug-ship-overrides-inner-time.md)
- [`ship` jams on a request of its own that is too large](fixed/bug-ship-oversized-request.md)
- [`ship` never reads what is written into a preallocated log](fixed/bug-ship-passes-zeros-ahead-of-writer.md)
- [`ship` reads a v7 tar archive as text](fixed/bug-ship-reads-v7-tar-as-text.md)
- [`ship < FILE` advises a command that repeats its lines](fixed/bug-ship-redirected-file-starts-again.md)
- [`ship` refuses the rest of a compressed pipe whose writer has stayed](fixed/bug-ship-refuses-same-writers-gzip.md)
- [`ship` repeats a log that rotation appends to one archive](fixed/bug-ship-repeats-appended-archive.md)
- [`ship` repeats generations of an archive that is half written at several looks](fixed/bug-ship-repeats-archive-seen-half-written.md)
- [`ship` repeats a log that is archived in another directory](fixed/bug-ship-repeats-archived-generations.md)
- [`ship` repeats generations that rotation shifts by copying](fixed/bug-ship-repeats-chain-of-copies.md)
- [`ship` repeats a log whose renamed directory is compressed](fixed/bug-ship-repeats-compressed-old-directory.md)
- [`ship` repeats the archives of a directory that is replaced by `cp -r`](fixed/bug-ship-repeats-copied-archives.md)
- [`ship` repeats three kinds of copy that it used to skip](fixed/bug-ship-repeats-copies-after-twin-fixes.md)
- [`ship` repeats a copy that has no rotation's name](fixed/bug-ship-repeats-copy-with-other-name.md)
- [`ship` repeats a log whose directory is copied and replaced within one tick of the clock](fixed/bug-ship-repeats-directory-swapped-at-once.md)
- [`ship` repeats the few lines that a directory's copy shares with it](fixed/bug-ship-repeats-directory-with-few-times.md)
- [`ship` repeats a generation that is unpacked just after it was compressed](fixed/bug-ship-repeats-freshly-unpacked.md)
- [`ship` repeats lines from a tar archive of a log with unread lines](fixed/bug-ship-repeats-from-tar-of-unread-log.md)
- [`ship --follow` repeats a generation under logrotate's `extension` and a glob](fixed/bug-ship-repeats-generation-with-extension.md)
- [`ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept](fixed/bug-ship-repeats-moved-directory.md)
- [`ship` repeats a log that is copied onto an older file](fixed/bug-ship-repeats-overwritten-copy.md)
- [`ship` repeats a generation that is unpacked under another name before its archive is read](fixed/bug-ship-repeats-renamed-unpacked-copy.md)
- [`ship` repeats a resumed gzip or tar stream that ends badly](fixed/bug-ship-repeats-resumed-stream.md)
- [`ship` repeats a short generation when its directory is replaced by a copy](fixed/bug-ship-repeats-short-copied-generation.md)
- [`ship` repeats a generation of a small archive that is half written when it starts](fixed/bug-ship-repeats-small-half-written-archive.md)
- [`ship` repeats a generation when a log's directory is replaced by its copy a second time](fixed/bug-ship-repeats-twice-copied-generation.md)
- [`ship` repeats lines from a tar archive of generations that stay](fixed/bug-ship-repeats-unread-lines-from-tar.md)
- [`ship` repeats a backup that was made while it was stopped](fixed/bug-ship-repeats-unseen-backup.md)
- [`ship` replaces the host of a JSON line that has a trailing comma](fixed/bug-ship-replaces-broken-records-host.md)
- [`ship` reports a loss when an empty log is compressed](fixed/bug-ship-reports-loss-of-empty-generation.md)
- [`ship` reports the loss of a log that it has read from a shared tar archive](fixed/bug-ship-reports-loss-of-log-in-shared-tar.md)
- [`ship` sends a whole log again after the log lost its unsynced end](fixed/bug-ship-resends-after-power-loss.md)
- [`ship --follow` sends a whole log again each time that rsync updates it](fixed/bug-ship-resends-rsynced-file.md)
- [`ship` sends copies that it had rightly skipped](fixed/bug-ship-resends-skipped-copies.md)
- [`ship worker` still sends `worker-2` after a rotation](fixed/bug-ship-sends-other-instance-after-rotation.md)
- [`ship` sends every file of a tar archive that starts with its log](fixed/bug-ship-sends-unnamed-files-from-tar.md)
- [`ship` skips a small file that is added to a tar archive](fixed/bug-ship-skips-appended-tar-member.md)
- [`ship` skips generations in a renamed directory that say no more than another's start](fixed/bug-ship-skips-banners-in-renamed-directory.md)
- [`ship` skips a file because it begins or ends like one that it has sent](fixed/bug-ship-skips-files-that-begin-alike.md)
- [`ship` skips a long log that a job has overwritten with the same words](fixed/bug-ship-skips-long-rewritten-log.md)
- [`ship` takes other hosts' archives for copies](fixed/bug-ship-skips-other-hosts-archives.md)
- [`ship` skips a log that a job has overwritten with the same words](fixed/bug-ship-skips-rewritten-log.md)
- [`ship` takes a replay that was cut short for a copy of the next](fixed/bug-ship-skips-shorter-replay.md)
- [`ship` loses unseen lines that are left only in a tar archive of a renamed directory](fixed/bug-ship-skips-tar-in-renamed-directory.md)
- [`ship` skips a generation as the copy of a log in a directory that was renamed earlier](fixed/bug-ship-skips-twin-of-earlier-directory.md)
- [`ship` never sends a file that it had seen but not read, once that file rotates](fixed/bug-ship-skips-unread-rotated.md)
- [`ship` exits 0 though a glob passes through a directory that it may not read](fixed/bug-ship-skips-unreadable-directory.md)
- [`ship` sends nothing for many seconds when it first meets thousands of files](fixed/bug-ship-slow-first-scan.md)
- [One run of `ship` never ends if its glob covers a directory that it cannot enter](fixed/bug-ship-spins-on-unreachable-file.md)
- [`ship` joins the start of a container's line to another line, after two of the kubelet's rotations](fixed/bug-ship-splices-lines-after-late-compression.md)
- [`ship` splits indented JSON at a line that is a whole object](fixed/bug-ship-splits-indented-json.md)
- [`ship` stores a container's long line as two if the other stream writes between its pieces](fixed/bug-ship-splits-interleaved-container-lines.md)
- [`ship` splits a printed list into backdated lines](fixed/bug-ship-splits-printed-list.md)
- [`ship` splits a Rails request, and dates most of it today](fixed/bug-ship-splits-rails-requests.md)
- [A pipe's spool fills the disk, and then stops every `ship` with that state](fixed/bug-ship-spool-jams-full-disk.md)
- [`ship` stalls after the logs of many directories are deleted](fixed/bug-ship-stalls-after-deleted-logs.md)
- [On SIGTERM, `ship` drops lines that it has read from a pipe](fixed/bug-ship-stop-drops-piped-lines.md)
- [After the clocks go back, `ship` stores new lines an hour early](fixed/bug-ship-stores-second-pass-early.md)
- [`ship` stores the random bytes of logrotate's `shred` as lines](fixed/bug-ship-stores-shredded-bytes.md)
- [Lines that a second piped `ship` left in its outbox are never sent](fixed/bug-ship-strands-piped-lines.md)
- [`ship` can swap two generations that were last written in one tick of the clock](fixed/bug-ship-swaps-tied-generations.md)
- [`ship` skips a crash loop's generations if they hold only fixed dates](fixed/bug-ship-takes-fixed-dates-for-copies.md)
- [`ship` stores a record in the future if it mentions a later date](fixed/bug-ship-takes-later-date.md)
- [`ship` skips a numbered log that is rewritten with its neighbour's text](fixed/bug-ship-takes-numbered-twin-for-copy.md)
- [`ship` stores a container's line as two if its rest comes late after a rotation](fixed/bug-ship-tears-container-line-at-rotation.md)
- [`ship` tears the last line off its event if a file has no last newline](fixed/bug-ship-tears-last-line-off-its-event.md)
- [`kill -9` of `ship` tears a line of a large named pipe that has a backlog](fixed/bug-ship-tears-line-of-full-named-pipe.md)
- [`ship` misses the records in the first MiB of a long indented list](fixed/bug-ship-tears-long-indented-list.md)
- [`ship` repeats a generation that rotation passes through a `.tmp` name](fixed/bug-ship-temporary-names.md)
- [Two of `ship`'s tests can fail by chance](fixed/bug-ship-tests-fail-by-chance.md)
- [`ship` repeats a generation if a quiet log is truncated just as it starts](fixed/bug-ship-trusts-a-stale-look.md)
- [`ship` repeats lines of a generation whose file was once another's copy](fixed/bug-ship-trusts-overwritten-copys-record.md)
- [`ship` skips in silence a rotated file that it cannot read](fixed/bug-ship-unreadable-generation.md)
- [Without `--state`, a piped `ship` can wait for as long as another runs](fixed/bug-ship-waits-for-a-kept-directory.md)
- [`ship` loses the unread lines of a log that bzip2 compresses](fixed/bug-ship-whole-second-compressor.md)
- [Common shippers lose or repeat lines, some with our own configurations](fixed/bug-shippers-lose-lines.md)
- [A log that is cut short gives a complete answer with half the lines](fixed/bug-short-log.md)
- [A tail with short connections stalls on a healthy shard while another is silent](fixed/bug-short-tail-stalls.md)
- [A shorter retention makes a resend repeat its made-up lines](fixed/bug-shorter-retention-repeats-made-up-lines.md)
- [Engineers were signed in without their groups, and without a word](fixed/bug-sign-in-drops-groups-in-silence.md)
- [Signing in failed behind nginx](fixed/bug-sign-in-fails-behind-nginx.md)
- [`admin sign-out` missed a leaver, and exited 0](fixed/bug-sign-out-misses-leaver.md)
- [`admin sign-out` by user name or subject misses a sign-in from 0.3.0](fixed/bug-sign-out-misses-old-sign-in.md)
- [The simulation demands a lost batch because a survivor has an expired copy](fixed/bug-simulation-owes-a-lost-renewal.md)
- [Restored lines are in no later `--since` backup](fixed/bug-since-misses-restored-lines.md)
- [Lines that are saved after a cut are in neither a backup nor the next](fixed/bug-since-misses-retried-lines.md)
- [Six odd inputs are confirmed, and stored changed](fixed/bug-six-small-misreads.md)
- [A slip in a probe's query silences its alert](fixed/bug-slip-silences-an-alert.md)
- [A gateway whose clock is a little behind takes a resend just past the retention as within it](fixed/bug-slow-clock-keeps-a-resend-early.md)
- [Retention deletes new lines that came through a gateway with a slow clock](fixed/bug-slow-clock-retention.md)
- [If every clock is behind at `accept-loss`, the doubt ends early](fixed/bug-slow-clocks-end-a-doubt.md)
- [One slow disk holds up every acknowledgement](fixed/bug-slow-disk-holds-senders.md)
- [A slow or crash-looping node is never replaced](fixed/bug-slow-node-is-never-replaced.md)
- [Parsing a legal query took seconds or minutes, past its deadline](fixed/bug-slow-parsing.md)
- [A gateway whose link has turned slow misses a step of the middle clock, and hides lines that were just saved](fixed/bug-slow-poll-hides-a-step.md)
- [An Elasticsearch client that discovers nodes stops sending](fixed/bug-sniffing-finds-no-node.md)
- [Slow readers of sorted lines kill a gateway](fixed/bug-sorted-searches-bury-the-merger.md)
- [Files with right checksums were taken for damage, or changed before they were refused](fixed/bug-sound-bytes-called-damage.md)
- [A tail ends as complete while a remote has an unacknowledged loss](fixed/bug-spanning-tail-drops-doubt.md)
- [One value's spellings are split, or two values joined](fixed/bug-spellings-split-or-joined.md)
- [A cut that spreads link by link makes control drop healthy replicas](fixed/bug-spreading-cut-drops-healthy.md)
- [While the controller's zone is cut off link by link, one gateway can refuse writes](fixed/bug-spreading-cut-stops-a-gateways-writes.md)
- [A stage reads by other rules than ingest](fixed/bug-stage-spoils-stored-fields.md)
- [A check says that a part may be missing when the parts are spread over the day](fixed/bug-staggered-parts-look-missing.md)
- [A replica that has missed a renewal has a moved sender's retry stored twice](fixed/bug-stale-copy-disowns-first-try.md)
- [A gateway that has missed new shards passes a flush without them](fixed/bug-stale-gateway-flushes-old-shards.md)
- [A paused gateway answers without a dataset that was added again](fixed/bug-stale-gateway-omits-readded-dataset.md)
- [After the clocks jump, "now" is the old time for up to 2 s](fixed/bug-stale-now-after-a-jump.md)
- [While its output is blocked, `search` or `tail` ignores Ctrl-C and SIGTERM](fixed/bug-stalled-reader-blocks-signals.md)
- [A partial sum lacked lines of a shard that it listed as answered](fixed/bug-stand-in-answers-for-a-short-home.md)
- [A gateway that is short of processors or network passes its deadline](fixed/bug-starved-gateway-is-late.md)
- [`stats` leaves out very large and very long numbers, in a complete answer](fixed/bug-stats-leaves-out-vast-numbers.md)
- [Statistics on a name inside an array are empty, with no hint](fixed/bug-stats-of-array-members-are-silently-empty.md)
- [Statistics leave values out in silence](fixed/bug-stats-skip-values.md)
- [The status counts lines that have been erased](fixed/bug-status-counts-erased-lines.md)
- [`status` does not tell of a shard that has left a zone out](fixed/bug-status-misses-a-narrow-shard.md)
- [`status` showed a role the name of another team's token](fixed/bug-status-names-anothers-token.md)
- [`status` named a hidden dataset that was being restored](fixed/bug-status-names-hidden-dataset.md)
- [`status --wait` passes while a refilled node still refuses searches](fixed/bug-status-passes-before-delete-records.md)
- [No command resumed an archive that had gone back to before its recovery](fixed/bug-store-back-before-recovery-is-dead-end.md)
- [The archive took a store's acceptance of a condition for its enforcement](fixed/bug-store-conditions-are-not-tried.md)
- [The archive took four things about its store on trust](fixed/bug-store-is-taken-at-its-word.md)
- [Stuck relays make searches partial, though every replica can be reached](fixed/bug-stuck-relays-look-like-overload.md)
- [Text that is stuck to quotes and a wildcard is searched for as another term](fixed/bug-stuck-text-is-another-term.md)
- [A lost disk that is put back after a successor's backup was restored doubles unkeyed lines in counts](fixed/bug-successor-and-disk-double-a-count.md)
- [After `accept-loss`, a reboot of the survivor loses most of its lines](fixed/bug-survivor-dropped-while-forming.md)
- [A bucket whose versioning was suspended kept expired lines](fixed/bug-suspended-bucket-keeps-expired-lines.md)
- [MinIO still kept removed objects while versioning was suspended](fixed/bug-suspended-minio-shows-no-marker.md)
- [Searches stay partial after nodes restart on each other's addresses](fixed/bug-swapped-addresses.md)
- [32 statistics by an ID at once kill a gateway](fixed/bug-sweeps-kill-a-gateway.md)
- [`[order=88-4123]` vanishes from the start of a syslog message](fixed/bug-syslog-bracket-text-vanishes.md)
- [A large syslog message is cut, and its connection closed, when memory is short](fixed/bug-syslog-cut-while-memory-is-short.md)
- [Syslog loses the second of three words before a time](fixed/bug-syslog-drops-middle-label.md)
- [Half of a syslog message is stored as if it were all of it](fixed/bug-syslog-half-message.md)
- [Under a `stats` query, the page moves from the range of an earlier search](fixed/bug-table-moves-from-a-stale-range.md)
- [The terminal's tail and Loki's have a hole after their backlog](fixed/bug-tail-backlog-omits-lines-dated-ahead.md)
- [After a node's death and a later flood, a tail leaves out late lines for good](fixed/bug-tail-blind-after-a-death.md)
- [A tail's checkpoints come 1.4 s apart](fixed/bug-tail-checkpoints-late.md)
- [`tail --timeout` exits 0 while it is far behind](fixed/bug-tail-exits-0-while-behind.md)
- [`tail --newest` prints nothing and exits 0 while a shard is down](fixed/bug-tail-exits-0-without-backlog.md)
- [A tail that is one million lines behind skips them all](fixed/bug-tail-gap-under-two-million.md)
- [A resumed tail skips expired lines with no gap](fixed/bug-tail-misses-expired.md)
- [A tail outlived the key of its sign-in](fixed/bug-tail-outlives-sign-in-key.md)
- [A tail shows a line again, when a growth that a loss had missed comes back](fixed/bug-tail-repeats-a-stray.md)
- [A tail repeats expired lines that are sent again after shards were added](fixed/bug-tail-repeats-after-growth.md)
- [A busy tail repeats a line when the only node that had it returns](fixed/bug-tail-repeats-after-node-returns.md)
- [A tail repeats its first lines, if they were dated before it began and are resent as they expire](fixed/bug-tail-repeats-its-first-lines.md)
- [A tail shows a line twice if it is saved again after it was deleted](fixed/bug-tail-repeats-resaved.md)
- [A tail repeats a line that was dated ahead, expired, and was sent again](fixed/bug-tail-repeats-resent-ahead.md)
- [After a repair, a tail showed cold lines from before it began](fixed/bug-tail-shows-cold-lines-after-repair.md)
- [A tail skips a line with no gap on its shard](fixed/bug-tail-skipped-once.md)
- [One dataset's expiry made a tail leave out another's new lines](fixed/bug-tail-skips-after-dataset-removal.md)
- [While a shard is down, a tail skips its diverted lines](fixed/bug-tail-skips-diverted.md)
- [A tail skips a request that was saved just before it began, expired, and was saved again](fixed/bug-tail-skips-resent-after-start.md)
- [After a node gets a new disk, a tail drops all of a shard's new lines](fixed/bug-tail-stays-blind.md)
- [A tail that is behind on long lines never moves again](fixed/bug-tail-stuck-behind-backlog.md)
- [A tail with a costly expression never gets past one batch](fixed/bug-tail-stuck-on-one-batch.md)
- [A tail with `extract` never gets past a batch that its fields swell](fixed/bug-tail-stuck-on-swollen-batch.md)
- [Beside many small senders, tails deliver a sixth of their lines](fixed/bug-tails-beside-small-senders.md)
- [One template holds every node's workers](fixed/bug-template-holds-every-worker.md)
- [The terminal cut a sorted export without a word](fixed/bug-terminal-cuts-sorted-export-silently.md)
- [Some of the terminal's flags ignore a line's dataset](fixed/bug-terminal-does-not-know-dataset.md)
- [Commands leave lines out, and exit 0](fixed/bug-terminal-exits-0-without-lines.md)
- [Tests of relays and of shared machines fail under the race detector on a crowded machine](fixed/bug-tests-need-a-quiet-machine.md)
- [A test of masks in long lines got 503 under the race detector](fixed/bug-tests-of-long-lines-depend-on-speed.md)
- [Five tests had been made easier, with no reason given](fixed/bug-tests-were-made-easier.md)
- [Text after a time is stored nowhere](fixed/bug-text-after-a-time-is-dropped.md)
- [The page misleads in seven ways](fixed/bug-the-page-misleads.md)
- [A third cluster's backup lets an old one bring removed lines back](fixed/bug-third-generation-revives-removal.md)
- [A replica that got a batch only from a late retry lets its resend go early](fixed/bug-third-replica-keeps-middle-copy.md)
- [Three edits of a drop rule make a resend repeat its made-up lines](fixed/bug-three-edits-repeat-made-up-lines.md)
- [With `--time-format`, `ship` takes any date that fits over the line's own](fixed/bug-time-format-takes-any-date.md)
- [With `--time-format` alone, a member with a usual name overrules the one that fits](fixed/bug-time-format-yields-to-a-usual-name.md)
- [Over TLS, an export waits an hour on a frozen gateway](fixed/bug-tls-export-hangs.md)
- [Syslog over TLS loses a sender's last lines when it closes the connection](fixed/bug-tls-syslog-close-loses-lines.md)
- [A stack trace is split where a tool has put its time before each line](fixed/bug-tools-time-splits-a-trace.md)
- [A complete top lacked a group if its leaders lost lines between two pages](fixed/bug-top-loses-a-row-between-pages.md)
- [A complete top lacked a row if a leader lost lines between its two rounds](fixed/bug-top-loses-a-row-between-rounds.md)
- [`top` lacks the highest rows, well within the limit on groups](fixed/bug-top-misses-spread-groups.md)
- [After one `token create` on a full disk, tokens cannot be listed or revoked by name](fixed/bug-torn-token-list.md)
- [A complete table may lack its highest rows](fixed/bug-truncated-rows-not-highest.md)
- [A replica stops catching up, and refuses writes, during a shrink or a swap](fixed/bug-turn-stays-with-leaving-member.md)
- [Two control members that go back to old copies crash](fixed/bug-two-old-control-disks-crash.md)
- [Two old disks give a complete answer without the later lines](fixed/bug-two-old-disks.md)
- [Two restores that run at once store a batch on two shards](fixed/bug-two-restores-at-once.md)
- [Two tests failed now and then, and both were wrong](fixed/bug-two-tests-lag-behind-their-subjects.md)
- [`level:warning`, `a=b&&c=d` and other typed queries are complete and wrong, with no hint](fixed/bug-typed-queries-get-no-hint.md)
- [A line that only a stopped node has outlives a delete](fixed/bug-unconfirmed-line-outlives-a-delete.md)
- [A change of a setting that was never confirmed undoes a later, confirmed one](fixed/bug-unconfirmed-setting-wins.md)
- [`status` said that no lines were cold while the archive was away](fixed/bug-uncounted-cold-lines-are-none.md)
- [A time in `BRT`, `ICT` and some other zones was stored hours off](fixed/bug-unknown-zone-name-is-utc.md)
- [A pair in a message replaces its request's tenant](fixed/bug-unleveled-pair-replaces-tenant.md)
- [A restored copy that counts do not look for doubles unkeyed lines](fixed/bug-unmarked-copy-doubles-a-count.md)
- [Any `apply` began a new archive on a bare mount point](fixed/bug-unmounted-archive-is-begun-anew.md)
- [A members' certificate that 0.1.0 replaced cannot be revoked](fixed/bug-unnoted-certificate-outlives-revoke.md)
- [A level that a stage unpacks loses its word](fixed/bug-unpacked-level-loses-its-word.md)
- [A node that reaches control but not its peers is never replaced](fixed/bug-unreachable-node-is-kept.md)
- [One caller's unread pages made everybody's searches busy](fixed/bug-unread-pages-shut-out-others.md)
- [One bad sector under `map` or `identity` keeps a node down](fixed/bug-unreadable-map-stops-node.md)
- [An unset variable widens a delete](fixed/bug-unset-variable-widens-a-delete.md)
- [Another cluster's folder is taken at the upgrade from 0.1.0, if its node starts first](fixed/bug-unvouched-folder-spreads.md)
- [A node that could not write its receipt panicked](fixed/bug-unwritten-receipt-ends-node.md)
- [After an upgrade, nodes that 0.1.0 gave up delete the last copies of lost lines](fixed/bug-upgrade-forgets-given-up-nodes.md)
- [A dataset that was removed before the upgrade came back in a restore](fixed/bug-upgrade-forgets-removed-dataset.md)
- [After an upgrade, an old delete took lines that it had spared](fixed/bug-upgrade-widens-old-delete.md)
- [An upgraded cluster still refuses backlogs beside a missing shard](fixed/bug-upgraded-cluster-keeps-blind-survey.md)
- [An upgraded cluster took one dataset's lines for another's first try](fixed/bug-upgraded-cluster-loses-second-datasets-copy.md)
- [A gateway that is upgraded after a restore takes backups with no lineage](fixed/bug-upgraded-gateway-lacks-the-lineage.md)
- [`stats values(f) by g` passes its deadline](fixed/bug-values-by-group-passes-deadline.md)
- [`values(message)` over large lines kills every node](fixed/bug-values-of-large-lines-kill-nodes.md)
- [A bucket with versioning kept erased text](fixed/bug-versioned-bucket-keeps-erased-text.md)
- [An upload that landed over 2 minutes late could follow "erased"](fixed/bug-very-late-upload-follows-erasure.md)
- [A new controller, or a pause, starts the wait for a third copy again](fixed/bug-wait-for-third-copy-restarts.md)
- [Some filters after `stats` found nothing](fixed/bug-where-after-stats-finds-nothing.md)
- [The stages after `stats` heed neither the deadline nor a client that has left](fixed/bug-where-after-stats-passes-deadline.md)
- [Two columns were compared as a column and some text](fixed/bug-where-equal-columns-is-silent.md)
- ["Whole trace" drops the query's stage if the clicked line also stores the field](fixed/bug-whole-trace-drops-a-stage.md)
- [A few wide lines made all three replicas run out of memory, again at every start](fixed/bug-wide-lines-swell-a-segment.md)
- [A node that has lost its map crashes when it hears a witness](fixed/bug-witness-wakes-a-node-with-no-map.md)
- [A gateway that was paused stores a keyed retry twice after a change of the rules](fixed/bug-woken-gateway-repeats-retry-across-rules.md)
- [A word in a sentence replaced syslog's level](fixed/bug-word-in-a-sentence-replaces-a-level.md)
- [A record's message is not read when the record itself comes as text](fixed/bug-wrapped-message-is-not-read.md)
- [One wrong clock at `accept-loss` ends the doubt with no acknowledgement](fixed/bug-wrong-clock-ends-a-doubt.md)
- [Words after escapes, Hangul, accents, numbers and arrays match wrongly](fixed/bug-wrong-matches.md)
- [A settings file could not merge an aliased list](fixed/bug-yaml-alias-of-merges-is-refused.md)
- [The test of a yield fails when one thread loses its processor](fixed/bug-yield-test-counts-one-stall.md)
- [After a click on the time zone, statistics keep the other zone's times](fixed/bug-zone-button-leaves-old-times.md)
- [With a zone down, a busy cluster gives partial answers](fixed/bug-zone-outage-under-load.md)
- [A small zone's short outages moved its replicas to the other zones](fixed/bug-zone-outages-move-replicas.md)
