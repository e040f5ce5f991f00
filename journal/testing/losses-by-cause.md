# End losses by their causes, and specify what cannot be decided

## The problem

Release 0.2.0 listed 44 ways to lose a line or get a wrong answer. Fixing them one at a time had stopped working. Each fix sought exactness where
evidence was missing, and so moved the error to a twin history. `ship` had nearly tripled in size.

## The decision

Sort them by cause, and give each cause one invariant. Where two histories leave the same evidence, always fail the same way, and call that
[the fault model](../../docs/guarantees.md#the-fault-model). An "undecidable" entry below is mostly narrower than it was: its file says what is left.

| design | fixed | undecidable |
| --- | --- | --- |
| [Only dated text shows a copy](../ingest/ship-dated-text.md) | [ship-and-olddir](../bugs/fixed/bug-ship-and-olddir.md), [ship-repeats-twice-copied-generation](../bugs/fixed/bug-ship-repeats-twice-copied-generation.md), [ship-skips-tar-in-renamed-directory](../bugs/fixed/bug-ship-skips-tar-in-renamed-directory.md) | [ship-skips-new-numbered-twin](../bugs/undecidable/bug-ship-skips-new-numbered-twin.md), [ship-loses-refilled-crash-loop](../bugs/undecidable/bug-ship-loses-refilled-crash-loop.md), [ship-repeats-copy-between-rotations](../bugs/undecidable/bug-ship-repeats-copy-between-rotations.md) |
| [Cut text is marked or refused](../ingest/ship-dated-text.md) | [ship-tears-container-line-at-rotation](../bugs/fixed/bug-ship-tears-container-line-at-rotation.md) | [ship-tears-line-at-truncation](../bugs/undecidable/bug-ship-tears-line-at-truncation.md), [stopped-ship-tears-paused-line](../bugs/undecidable/bug-stopped-ship-tears-paused-line.md), [ship-garbles-text-after-unfinished-stream](../bugs/undecidable/bug-ship-garbles-text-after-unfinished-stream.md), [killed-ship-loses-stream-larger-than-disk](../bugs/undecidable/bug-killed-ship-loses-stream-larger-than-disk.md) |
| [A precise request is its own key](../ingest/own-keys.md) | [unmarked-copy-doubles-a-count](../bugs/fixed/bug-unmarked-copy-doubles-a-count.md), [restart-forgets-a-restores-intent](../bugs/fixed/bug-restart-forgets-a-restores-intent.md) | [retry-after-a-lost-reply](../bugs/undecidable/bug-retry-after-a-lost-reply.md), [refusal-is-out-of-reach](../bugs/undecidable/bug-refusal-is-out-of-reach.md), [successor-and-disk-double-a-count](../bugs/fixed/bug-successor-and-disk-double-a-count.md) |
| [A key never changes a reading](../ingest/one-reading.md) | [keyed-text-keeps-misread-times](../bugs/fixed/bug-keyed-text-keeps-misread-times.md), [keyed-indented-objects-are-fragments](../bugs/fixed/bug-keyed-indented-objects-are-fragments.md) |  |
| [Neighbours support a doubtful reading](../ingest/doubtful-readings.md) | [time-format-yields-to-a-usual-name](../bugs/fixed/bug-time-format-yields-to-a-usual-name.md) | [ambiguous-zone-is-utc](../bugs/undecidable/bug-ambiguous-zone-is-utc.md), [host-and-first-word-look-alike](../bugs/undecidable/bug-host-and-first-word-look-alike.md), [prose-looks-like-a-header](../bugs/undecidable/bug-prose-looks-like-a-header.md), [round-payload-date-moves-a-line](../bugs/undecidable/bug-round-payload-date-moves-a-line.md), [logger-and-level-look-alike](../bugs/undecidable/bug-logger-and-level-look-alike.md) |
| [A delete keeps its query](../cluster/delete-rules.md) | [lost-line-escapes-a-delete](../bugs/fixed/bug-lost-line-escapes-a-delete.md), [disk-put-back-after-a-loss](../bugs/fixed/bug-disk-put-back-after-a-loss.md), [unconfirmed-line-outlives-a-delete](../bugs/fixed/bug-unconfirmed-line-outlives-a-delete.md), [differing-backup-brings-back-a-secret](../bugs/fixed/bug-differing-backup-brings-back-a-secret.md), [renewed-lines-are-left-out](../bugs/fixed/bug-renewed-lines-are-left-out.md) |  |
| [Evidence is stored](../cluster/stored-marks.md) | [slow-clocks-end-a-doubt](../bugs/fixed/bug-slow-clocks-end-a-doubt.md) | [rollback-without-witness](../bugs/undecidable/bug-rollback-without-witness.md), [most-clocks-wrong](../bugs/undecidable/bug-most-clocks-wrong.md), [two-rollbacks-look-like-one](../bugs/undecidable/bug-two-rollbacks-look-like-one.md) |
| [A later copy replaces an earlier](../storage/batch-index.md) | [second-restore-keeps-first-arrival](../bugs/fixed/bug-second-restore-keeps-first-arrival.md), [resend-after-diversion-goes-early](../bugs/fixed/bug-resend-after-diversion-goes-early.md), [third-replica-keeps-middle-copy](../bugs/fixed/bug-third-replica-keeps-middle-copy.md) |  |
| None |  | [damage-found-late](../bugs/undecidable/bug-damage-found-late.md), [ship-cannot-tell-some-copies](../bugs/undecidable/bug-ship-cannot-tell-some-copies.md), [gateway-beyond-a-cut](../bugs/fixed/bug-gateway-beyond-a-cut.md), [ship-loses-unseen-directory](../bugs/undecidable/bug-ship-loses-unseen-directory.md), [ship-joins-writers-of-kept-pipe](../bugs/undecidable/bug-ship-joins-writers-of-kept-pipe.md), [answer-before-evidence](../bugs/undecidable/bug-answer-before-evidence.md), [old-disks-revive-an-epoch](../bugs/fixed/bug-old-disks-revive-an-epoch.md), [misread-request-undoes-delete](../bugs/undecidable/bug-misread-request-undoes-delete.md) |

## What it cost

Three nodes of two cores, with 1.2 million container lines a shard, 50 jobs a second and 1% of requests stalling. The two releases ran in turn on a quiet machine,
for 15 s each. Every job was complete, and every answer was checked.

| | 0.2.0 | after |
| --- | --- | --- |
| p50, ms | 9.4, 11.8, 9.8 | 8.8, 10.8, 10.4 |
| p99, ms | 42, 53, 91 | 53, 64, 62 |
| loading 3.6 million lines, s | 15.8, 15.4, 16.0 | 14.0, 17.1, 15.3 |
| CPU of the whole run, the checker included, s | 273, 296, 275 | 269, 316, 301 |

A p99 of 740 jobs is too noisy to rank them. The last row may be a cost of up to 9%, and was not traced.

## Wrong guesses

- **That the code would shrink.** `ship`, `intake` and `backup` went from 24,950 lines to 24,714, and all of that is `backup`'s 984. `ship` grew by 648: its old guesses were small, and
  following `olddir`, `**`, marks and honest exit codes were not. `intake` grew by 100, even after about 300 were saved by making a frozen reader a test's oracle.
- **That a design with a property test is safe.** Testers who had not written the code found new losses in three of the eight, each in the design's own test of evidence:
  irregular tie-breakers passed for precise times, a banner's fixed dates passed for dated text, and a gateway that had missed a delete [swallowed a resend](../bugs/fixed/bug-missed-delete-swallows-resend.md).
  The last showed only in a recorded history under faults. Several of those tests were also written beside the code, and not before it.
- **That a planted bug stays a bug.** Three of the fault tool's fifteen were no longer caught. Stored marks turned two of those losses into partial answers. The third, `own-clock`, dates lines a month early, and they now stay
  with the fresh lines of their segment. They probably went before only because a resend had that segment rewritten, which [masks](../storage/batch-index.md) have replaced. Each got one more edit, so that it loses lines again.
- **That a script which holds shows a fix.** A load that sends 61 precisely timed bodies 3,600 times is now stored once. So the check of statistics on 600 shards passed, with a sixtieth of its lines, though nothing had been done for it.
