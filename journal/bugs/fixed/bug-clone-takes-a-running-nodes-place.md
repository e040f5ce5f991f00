# A cloned node keeps outdating the real one, and `status --wait` passes

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A second node with a running node's name and address, as from a cloned image, never exited. Each kept closing the other's connection to control. With one other node stopped, 48 of 50 searches were partial.

**Cause.** Control refused a second user of a name only if its address differed, since a node that reconnects has the same name and address too.

**Fix.** Each process draws a number, and sends it with its heartbeats. Another number is refused while the first is being heard, and exits after 15 s. For a moment after an election, an empty node also waits for the name's owner to report.

**What failed.** A tester of the fix restarted the controller while a copy was being refused. The copy found the new one first in half the tries, and the real node exited.
Heartbeats now say whether the last controller accepted the process, and for 8 s after an election such a one takes its name back. Letting the older process win at any time would let one that was paused for a day push out its replacement.

**Cost.** A node whose machine restarts without closing its connection waits until the old one has been quiet for 2.5 s. Heartbeats have two more fields.

**Test.** `TestACloneWithTheSameAddressIsRefused`, `TestACloneGainsNothingByAnElection` and `TestTwoNodesCannotShareAName` in `internal/cluster/control`.
