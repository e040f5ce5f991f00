# A test of a damaged segment paused a second node too soon

State: fixed

**Found by** the full test suite, on a busy machine.

**How it showed.** `TestHurtDisk/flipped_segment` twice waited in vain for a complete answer. The partial ones had every line.

**Cause.** The test was wrong. Damage is found only when it is read, which in ten other runs was before the first healthy status. Here it was just as the test paused a peer, which the damaged replica needs for its proof. Two of three replicas were then out, so partial was right.

**Fix.** If the damage is found during a pause, the test ends that, and pauses the peer again once the replica is proven. It still needs a complete answer with the peer paused.

**What failed.** Searching until the damage was found failed 2 runs of 48: both replicas were meanwhile proven by their receipts, and answered in full, with every line.

**Test.** The same.
