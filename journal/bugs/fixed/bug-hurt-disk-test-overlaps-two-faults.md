# A test of a damaged segment paused a second node too soon

State: fixed

**Found by** the full test suite, on a busy machine.

**How it showed.** `TestHurtDisk/flipped_segment` twice waited in vain for a complete answer. The partial ones had every line. In 2 other runs of 48, it wanted a partial answer and got a complete and right one.

**Cause.** The test was wrong in two ways.

- Damage is found only when it is read. That was just as the test paused a peer, which the damaged replica needs for its proof. Two of three replicas were then out, so partial was right.
- It killed the node once a segment's file existed. If the log had yet to list that file, the lines were still in the log, and the flipped bit hurt nothing. With the kill made at once, all 29 such runs of 80 failed, and none of the others.

**Fix.** The test kills the node once its log lists the segment, and wants partial answers until the damage has been read. The pauses that follow are as they first were.

**What failed.** Ending a pause whenever the replica was damaged was less strict: it excused any number of late damages, in all four cases. A guess that the bit sometimes lay in a page that nothing reads was wrong at each of six sizes of segment.

**Test.** The same.
