# Two empty replicas prove each other, and answer complete with no lines

State: fixed

**Found by** an independent tester of the fix for [needless losses](bug-accept-loss-withheld-or-needless.md), before the fault was released.

**How it showed.** A lone survivor's new partner lost its copy just as it was added, and then the survivor's disk was emptied. A count was complete with 0 of 100,000 lines, and no doubt was recorded.

**Cause.** That fix let a new member that had never been proven stop counting as lost, before it had copied anything. Beside two others that is safe. In a pair, a proof allows one lost replica only because the other has every line.

**Fix.** Only a third member gets that rule.

**What failed.** The test's first form slowed the copy, and passed without the fix. It now empties the second disk just after the first exchange.

**Cost.** None.

**Test.** `TestAnEmptyPartnerCannotVouchForALoneMembersEmptyDisk` in `internal/replication/replica`.
