# A tail ends as complete while a remote has an unacknowledged loss

State: fixed

**Found by** an independent tester of several clusters, before any release had them.

**How it showed.** After `admin recover` in the remote, its own tail ended as partial, and a tail through another cluster as complete.

**Cause.** The joint verdict was made from the parts' checkpoints, and only a summary has doubts.

**Fix.** Each part also hands on its summary, whose doubts join the verdict. A part ends at least 250 ms before the tail, so only a tail of a few seconds, over a link that is slower than that, can miss them.

**Test.** `TestATailEndsPartialWhileAClusterIsInDoubt` in `internal/testing/spanning`.
