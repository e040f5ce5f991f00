# A restored virtual machine goes unnoticed just before its lost batch expires

State: fixed

**Found by** a review of the costs of [the arrivals in marks](bug-mark-on-an-expired-position.md).

**How it showed.** A node is put back with its memory, and fills a marked position with a batch that then expires. An answer was complete without the lost batch if that had
under 4.3 s left, or if the mark came from a build that kept no arrival. It was shown on replicas with a fake clock, not on real processes.

**Cause.** While a mark's run lasted, nobody looked for its batch, since that run could compare the position. It no longer can once the horizon has passed the mark's rough arrival.

**Fix.** From then on the batch is owed, like that of a run that has ended, until its own exact arrival expires. Any replica that is shown the mark looks for it, and answers only once it has it.

**Wrong guesses.** A mark from before the replica's last damage was thought to give the same wrong answer. It does not: damage ends the run, and the next proof needs the other holder.
Having the replica prove itself again would not have helped once control had dropped that holder.

**Cost.** At most one lookup for each idle gateway's batch, in its last seconds. [A related case](bug-last-mark-expires-first.md) is open.

**Test.** `TestAnExpiredPositionWhoseMarkIsTooRoughGivesNoWrongAnswer` and `TestDamageAfterRevertedMemoryGivesNoWrongAnswer` in `internal/replication/replica`.
