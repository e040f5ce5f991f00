# A disk that is mounted under a running node has its log overwritten

State: fixed

**Found by** an independent tester of the fix for disks that are mounted late.

**How it showed.** Two nodes started on their bare mount points, and filled the root file system by copying. Their disks were then mounted. Both real logs were replaced by the stand-ins', the real segments were deleted as unlisted, and 100 saved lines were gone.

**Cause.** A store names its files by path. The node noticed that the folder had changed, but only after each sync, and a store that has met a full disk writes its log anew at every try.

**Fix.** The node records which folder each replica opened, and its file system refuses to create, edit, rename or remove a file once another folder has that path. A released replica is not deleted then either.

**Wrong guesses.** At first the node checked the path and then used it, so a mount between the two still reached the real disk. Handles seemed to need a change in every layer, since all take paths.
Only the lowest has to know: it opens the folder, checks that handle, and makes the call through it.

**Cost.** The folder is opened once for each file that is created, renamed or removed.

**Test.** `TestAStoreLeavesAloneAFolderThatTakesItsPath` and `TestNoCallReachesAFolderThatTakesItsPathMeanwhile` in `internal/server/node`.
