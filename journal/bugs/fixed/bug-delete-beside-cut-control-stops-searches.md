# A delete stops every search while the nodes are cut off from control

State: fixed

**Found by** an independent test of deletes.

**How it showed.** The delete failed, and every later answer was partial until the cut ended.

**Cause.** Control listed it. Gateways then demanded it of nodes that could not hear of it.

**Fix.** Control lists a delete only while it hears a quorum of the nodes. A cut that it has yet to notice, in its first 2.5 s, still has that effect.

**Cost.** None.

**Test.** `TestNoDeleteIsListedThatTheNodesCannotHearOf` in `cluster/control`.
