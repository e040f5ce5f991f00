# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.
`go generate ./internal/testing/known` writes this list from the entries.

## Open

- [If every clock jumps ahead, retention deletes lines early](bug-all-clocks-jump-ahead.md)
- [A `_bulk` retry is stored twice if the sender batches it differently](bug-bulk-retry-rebatched.md)
- [A busy tail leaves out late lines that were diverted](bug-busy-tail-skips-late-diverted.md)
- [A damaged copy counts as good for up to a day](bug-damage-found-late.md)
- [After a zone dies, shards stay on two copies for 15 minutes](bug-dead-zone-waits.md)
- [After control loses its data, a node that stays away can lose its ID](bug-forgotten-node-loses-its-id.md)
- [`kill -9` of `ship` loses lines that it has read from a pipe](bug-killed-ship-loses-piped-lines.md)
- [A page of over 16 MiB lists every shard as missing if lines leave it](bug-large-page-misses-every-shard.md)
- [Late evidence of old disks strands a shard that has every line](bug-late-evidence-strands.md)
- [Costly searches over many hours do not finish in 2 s](bug-long-searches-run-out-of-time.md)
- [A member's certificate cannot be revoked](bug-member-cannot-be-revoked.md)
- [Lines outlive a new or shorter retention by more than a quarter](bug-merged-lines-outlive-retention.md)
- [A node can take over 1 GiB in a flood of writes](bug-node-passes-a-gibibyte.md)
- [In overload, some searches are partial where they should be refused as busy](bug-overload-answers-partial.md)
- [A shard that has shrunk to two is missing while either is away](bug-pair-needs-both.md)
- [Repair can give a node more replicas than its disk will hold](bug-repair-fills-a-disk.md)
- [A restart just after another node has died leaves their shards missing](bug-restart-beside-dead-peer.md)
- [A node that restarts on a full disk cannot answer](bug-restart-on-full-disk.md)
- [A request with no key is stored twice if its retry goes to another gateway](bug-retry-at-another-gateway.md)
- [A restored virtual machine that goes on working hides the lines that it lost](bug-revert-outruns-its-mark.md)
- [Clients with no credentials can fill a gateway through its gRPC, syslog and RELP ports](bug-sender-ports-have-no-memory-rule.md)
- [With uneven zones, losing one can take two replicas of a shard](bug-small-zone-is-left-out.md)
- [A gateway that is short of processors or network passes its deadline](bug-starved-gateway-is-late.md)
- [Two disks lose a line, only one is noticed, and the answer is complete](bug-two-rollbacks-look-like-one.md)
- [A node that reaches control but not its peers is never replaced](bug-unreachable-node-is-kept.md)
- [With a zone down, a busy cluster gives partial answers](bug-zone-outage-under-load.md)

## Cannot be fixed

- [A search that comes before the evidence of a rollback is complete without saved lines](bug-answer-before-evidence.md)
- [Members that are cut off from control go on honouring a revoked token](bug-cut-off-member-honours-revoked-token.md)
- [After `accept-loss`, a gateway beyond a cut answers without the newer lines](bug-gateway-beyond-a-cut.md)
- [If most nodes' clocks are wrong, "the last 30 minutes" are other minutes](bug-most-clocks-wrong.md)
- [Two disks that go back unseen give a complete answer without saved lines](bug-rollback-without-witness.md)

## Not reproduced

- [Two long stalls on a crowded machine were never explained](bug-unexplained-stalls.md)

## Fixed

- [`accept-loss` is not offered when it is needed, or is needed when nothing is lost](bug-accept-loss-withheld-or-needless.md)
- [Backups with a hole between them pass `--check`](bug-backup-chain-with-hole.md)
- [Two parts of a backup in one directory both succeed, and half the lines are gone](bug-backup-parts-share-a-directory.md)
- [Six parts of a backup starve each other, and all fail](bug-backup-parts-starve.md)
- [`backup s3://bucket/x` succeeds, and writes to a local folder](bug-backup-to-a-url.md)
- [A `_bulk` retry with IDs is stored twice if a document mentions another date](bug-bulk-with-ids-stored-twice.md)
- [A replica that catches up on large batches kills both of its peers](bug-catch-up-kills-peers.md)
- [One host a year ahead makes searches partial and rebuilds slow](bug-clock-a-year-ahead.md)
- [A cloned node keeps outdating the real one, and `status --wait` passes](bug-clone-takes-a-running-nodes-place.md)
- [`search -C` takes 42 s against a timeout of 2 s](bug-context-ignores-deadline.md)
- [`search -C` finds no neighbours, or fails, for an odd host](bug-context-of-odd-values.md)
- [On a full disk a control member discards its data, and restarts in a loop](bug-control-discards-its-data-on-a-full-disk.md)
- [After control loses its data, intact nodes exit as "removed"](bug-control-reuses-node-ids.md)
- [After an outage, one slow shard makes a count lose the healthy ones](bug-count-beside-slow-shard.md)
- [JSON that is cut inside a number gives a field with the wrong number](bug-cut-json-gives-cut-number.md)
- [A cut list of field names has a hole](bug-cut-names-have-a-hole.md)
- [A node whose folder is deleted confirms lines into the deleted log, and is never refilled](bug-deleted-folder.md)
- [Two nodes that start once before their disks are mounted strand the shard](bug-disks-mounted-late.md)
- [After a loss, answers about later times are complete without the lost lines](bug-doubt-misses-lines-dated-ahead.md)
- [Searches stay partial after the retention has passed a restore](bug-doubt-outlives-retention.md)
- [A duration named `timeSeconds` is rewritten](bug-duration-taken-for-split-time.md)
- [The Elasticsearch API confirms deletions and redactions that it does not do](bug-elasticsearch-stubs-confirm.md)
- [Without credentials, etcd's port answers other web sites](bug-etcd-port-serves-any-site.md)
- [An export that stops early says that nothing can follow](bug-export-has-no-next.md)
- [Moving a wide line to another cluster drops all its fields](bug-export-import-drops-fields.md)
- [A misplaced shard folder spreads foreign lines to all three copies](bug-foreign-replica-spreads.md)
- [Writes do not resume after two disks fill, though there is room again](bug-full-disks-block-writes.md)
- [A gateway that is a second behind leaves just-saved lines out of "the last 30 minutes"](bug-gateway-a-second-behind.md)
- [Lines saved beyond a cut are deleted after `accept-loss`](bug-given-up-nodes-delete-lines.md)
- [Hedges triple the load on a slow group of replicas, for good](bug-hedges-bury-slow-group.md)
- [Lines from a host named `pm-web1` are stored 12 hours ahead](bug-host-named-pm.md)
- [A change to parsing makes a keyed retry lose or repeat lines](bug-keyed-cut-moves.md)
- [`overview` and `fields` give too low a count for a level](bug-level-count-too-low.md)
- [A restart of a shard's only member strands it, though it holds every line](bug-lone-survivor-restarts.md)
- [A node's malformed count is a 400 for the client](bug-malformed-count-blames-client.md)
- [A node that is put back with its memory answers without saved lines](bug-memory-snapshot.md)
- [Times, levels and wrapped records are misread, and differently by each route](bug-misread-inputs.md)
- [A failure during a move leaves two replicas on one machine, which acknowledges alone](bug-move-shares-a-machine.md)
- [A message that is a list of numbers is stored as letters](bug-number-list-becomes-letters.md)
- [Odd requests are confirmed, though their lines were dropped or changed](bug-odd-requests-confirmed-changed.md)
- [With no fault at all, an error loop of wide lines made every replica set a segment aside](bug-old-wide-blocks.md)
- [One node's wrong clock moves "now" when all nodes claim one machine](bug-one-clock-on-cloned-machines.md)
- [One machine acknowledges a line alone](bug-one-machine-acknowledges.md)
- [One paused node makes a shard missing, in a planned move or on a small cluster](bug-one-pause-loses-a-shard.md)
- [Another cluster's lines come back as a complete answer](bug-other-clusters-node-answers.md)
- [The page and the terminal show totals and states that are not true](bug-page-and-terminal-mislead.md)
- [Quiet senders wait for seconds while others replay a backlog](bug-quiet-senders-wait.md)
- [A search that reaches past the retention gives no notice](bug-range-past-retention.md)
- [A range between two times of day in one second lasts a day](bug-range-within-a-second.md)
- [On a busy machine, a member redials dead nodes faster than its limit](bug-redials-pass-their-rate.md)
- [Some 503s lack `Retry-After`, and the API's description differs from the gateway](bug-reference-contradicts-gateway.md)
- [Another sender's equal request is taken for a retry, and a tail misses it](bug-refusal-taken-by-another-sender.md)
- [A node that returns after a loss deletes the last copy of the lost lines](bug-released-replica-deletes-last-copy.md)
- [`status --wait` waits for a control member that was removed](bug-removed-control-blocks-status-wait.md)
- [A wrapped record with its `body` or `line` twice loses the second](bug-repeated-body-is-dropped.md)
- [Lines that are resent after their retention never reach a replica that missed the write](bug-resent-lines-miss-a-replica.md)
- [Lines that are restored back from another cluster are counted twice](bug-restore-back-counts-twice.md)
- [A restore just after a network cut loses lines that are acknowledged later](bug-restore-beside-a-cut.md)
- [`restore` says that it restored lines, and restores none](bug-restore-skips.md)
- [Setting a retention deletes restored lines without asking](bug-restore-then-retention.md)
- [A retention that was turned off comes back and deletes lines](bug-retention-comes-back.md)
- [A late retry is acknowledged, and deleted seconds later](bug-retry-past-horizon.md)
- [A revoked token works again after control loses its data](bug-revocation-is-forgotten.md)
- [`token revoke` says "Revoked", and the token still works](bug-revoke-confirms-nothing.md)
- [A revoked sender goes on storing lines](bug-revoked-sender-goes-on.md)
- [Only the first part of a body is stored, under a success reply](bug-second-stream-dropped.md)
- [One sender gets two shares by using two ports](bug-sender-has-two-names.md)
- [One bad disk or unreachable node keeps a shard "forming" for good](bug-shard-stays-forming.md)
- [Common shippers lose or repeat lines, some with our own configurations](bug-shippers-lose-lines.md)
- [A log that is cut short gives a complete answer with half the lines](bug-short-log.md)
- [Retention deletes new lines that came through a gateway with a slow clock](bug-slow-clock-retention.md)
- [One slow disk holds up every acknowledgement](bug-slow-disk-holds-senders.md)
- [A slow or crash-looping node is never replaced](bug-slow-node-is-never-replaced.md)
- [Files with right checksums were taken for damage, or changed before they were refused](bug-sound-bytes-called-damage.md)
- [A cut that spreads link by link makes control drop healthy replicas](bug-spreading-cut-drops-healthy.md)
- [After `accept-loss`, a reboot of the survivor loses most of its lines](bug-survivor-dropped-while-forming.md)
- [Searches stay partial after nodes restart on each other's addresses](bug-swapped-addresses.md)
- [`[order=88-4123]` vanishes from the start of a syslog message](bug-syslog-bracket-text-vanishes.md)
- [Half of a syslog message is stored as if it were all of it](bug-syslog-half-message.md)
- [`tail --newest` prints nothing and exits 0 while a shard is down](bug-tail-exits-0-without-backlog.md)
- [A tail that is one million lines behind skips them all](bug-tail-gap-under-two-million.md)
- [A resumed tail skips expired lines with no gap](bug-tail-misses-expired.md)
- [A tail shows a line twice if it is saved again after it was deleted](bug-tail-repeats-resaved.md)
- [While a shard is down, a tail skips its diverted lines](bug-tail-skips-diverted.md)
- [After a node gets a new disk, a tail drops all of a shard's new lines](bug-tail-stays-blind.md)
- [A tail that is behind on long lines never moves again](bug-tail-stuck-behind-backlog.md)
- [A tail with a costly expression never gets past one batch](bug-tail-stuck-on-one-batch.md)
- [Over TLS, an export waits an hour on a frozen gateway](bug-tls-export-hangs.md)
- [Two old disks give a complete answer without the later lines](bug-two-old-disks.md)
- [One bad sector under `map` or `identity` keeps a node down](bug-unreadable-map-stops-node.md)
- [Words after escapes, Hangul, accents, numbers and arrays match wrongly](bug-wrong-matches.md)
