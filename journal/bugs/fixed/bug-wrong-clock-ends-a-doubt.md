# One wrong clock at `accept-loss` ends the doubt with no acknowledgement

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Two of three nodes were up, and the controller shared a clock with one of them, which was behind by more than the retention. The loss was accepted, and the clock was set.
A search was then complete, with none of the 100 lost lines and no hint.

**Cause.** A doubt was dated by the controller or by the nodes' lower median, and both were that clock. The horizon was already past that date, and so ended the doubt.

**Fix.** A doubt takes the upper median, even of one node, and is never before the time that the map knows to have passed. If every remaining clock is behind, it [can still end early](bug-slow-clocks-end-a-doubt.md) by as long as the map's time had stood still.

**Cost.** If the only node that is up, or one of two, has its clock ahead, the doubt's hint lasts longer by that much, and so does the time for which `--since` reads the shard whole.

**Test.** `TestADoubtReachesThePresentThoughClocksAreBehind` in `internal/cluster/control`.
