# A resend of cold lines is stored twice if the rules have changed

State: open

**Found by** an independent tester of resends after a recovery.

**How it shows.** Keyed requests are saved and archived, and a new cluster recovers them, so they are cold. A rule is added, and the requests are sent again.
A complete answer then had 11 lines for 7: each resent line that the rule kept was there twice, under two IDs. None was lost. While the lines are hot, such a resend is stored once.

**Cause.** A batch's ID depends on which lines the rules drop or route, and a cluster's first rules change every ID.
So the gateway divides a resend by each earlier list too, and [asks the replicas](ingest-rules.md#the-options) for those batches (`intake.Service.divide`, `msg.AskHeld`).
If one is held, the resend is written under the earlier IDs. That is why hot lines are stored once.

A node answers from `Store.Lookup` (`ingestHandler.held`), which sees only the replica's own batches. For one that is only in the archive, every replica says no, and the resend gets new IDs.
A search skips a cold copy only in favour of a batch with the same ID (`coldView.findMask`), so it returns both. Nothing has failed, so the answer is complete.
By the code, lines that `hot` has evicted are affected too, with no recovery. That case was not run.

**Tried, and not kept.** With `Snapshot.LookupAnywhere` in `held`, the test passes, which confirms the cause. But [a write must never wait for the store](cold.md).
The gateway cannot tell a resend from a first try, and asks for as long as a node is alive. So while the store hung, a keyed backlog from before the boundary and the change would be refused as busy.

| other option, not built | drawback |
| --- | --- |
| look in the archive, with a short time limit | Writes still wait for the store, and a slow first read still repeats the lines |
| keep the IDs of cold batches on the replicas | Recovery must read every segment's index, and nodes must store the result |
| record in a batch the IDs that earlier lists would give, and let searches skip those | It changes the stored format. The batches need not have the same lines, so skipping a whole one would hide saved lines that the new rules drop |

**To avoid it,** let senders finish resending after a recovery before you change the rules.

**Test.** `TestAResendOfColdLinesIsStoredOnceAcrossAChangeOfRules` in `internal/server/node` is expected to fail.
