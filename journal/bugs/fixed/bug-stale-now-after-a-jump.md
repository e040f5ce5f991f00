# After the clocks jump, "now" is the old time for up to 2 s

State: fixed

**Found by** an independent tester of the core.

**How it showed.** All wall clocks gained an hour, as when a laptop wakes or a time service steps them. For up to 1.4 s, default searches were complete without a line that had just been saved.

**Cause.** The nodes' time is kept as an offset from the gateway's monotonic clock, so that a jump of the gateway's own wall clock is ignored. It was also ignored when the nodes' had jumped with it.

**Fix.** Once its wall clock has jumped by over 1 s, the gateway reads the nodes' at once. Relative ranges and new lines wait for that.

**What failed.** The first fix took any attempt to read them for done. An independent tester let the nodes wake 1.2 s after the gateway, and the old time stood for 2 s more.
The gateway now tries until a majority answers, or for 10 s from the first answer. That [was not enough either](bug-late-wakers-leave-stale-now.md).

**Cost.** One round trip after a jump, up to 1 s if a node is silent, or 10 s if most are. A search that cannot wait so long is busy. If the nodes' clocks jump and the gateway's does not, it still learns that within 2 s.

**Test.** `TestTheNodesClocksAreReadAgainWhenTheGatewaysHasJumped` in `internal/read/fanout`.
