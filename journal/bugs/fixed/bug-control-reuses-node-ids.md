# After control loses its data, intact nodes exit as "removed"

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Emptied control recovered from a map with three nodes of five, and gave the other two's IDs to new nodes.

**Cause.** It gave out IDs as soon as it had any map.

**Fix.** It gives out none until every node has reported, or most have and 30 s have passed. See
[what a recovered control may do](../../cluster/recovered-settings.md), which also has [the case that is left](../../cluster/recovered-settings.md#what-is-left).

**What failed or was guessed wrong.** The first version gave out IDs while it was still fetching a later map that a heartbeat had shown.

**Cost.** New nodes wait up to 30 s after a recovery.

**Test.** `TestRecoveredControlReusesNoNodeID`, `TestRolledBackControlReusesNoNodeID` in `internal/cluster/control`.
