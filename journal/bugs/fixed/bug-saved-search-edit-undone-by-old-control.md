# Control on old disks accepts a stale edit of a saved search

State: fixed

**Found by** an independent test of saved searches.

**How it showed.** Control started from disks that were older than a confirmed edit, before the nodes. An edit of the earlier version was taken, and outranked the confirmed one.

**Cause.** Control refused such edits only while it knew that it was recovering.

**Fix.** It compares versions only once it has heard a quorum of the nodes, or most of its members vouch for its map. A role's alert rules are changed in the same way.

**Cost.** Those changes get 503 while a control that has restarted whole hears too few nodes.

**Test.** `TestASavedSearchChangesOnlyOnceControlHasHeardAQuorum` in `cluster/control`.
