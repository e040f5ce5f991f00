# Nodes that control does not reach hold keyed requests after a change

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which brought this bug.

**How it showed.** Beside one such node, new lines waited 6 s or got 503. With all nodes cut off from control, they got 503 until the cut ended.

**Cause.** A gateway waits for every member to have the new rules. Such a node asked its peers for a map only every 10 s, and never a gateway.

**Fix.** A gateway hands its map to a node that still lacks its rules after about 0.15 s.

**Test.** `TestNodesThatControlDoesNotReachHoldNobody` in `write/intake`.
