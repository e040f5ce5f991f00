# A disk that is mounted under a running node has its log overwritten

State: fixed

**Found by** an independent tester of the fix for disks that are mounted late.

**How it showed.** Two nodes started on their bare mount points, and filled the root file system by copying. Their disks were then mounted. Both real logs were replaced by the stand-ins', the real segments were deleted as unlisted, and 100 saved lines were gone.

**Cause.** A store names its files by path. The node noticed that the folder had changed, but only after each sync, and a store that has met a full disk writes its log anew at every try.

**Fix.** The node records which folder each replica opened, and its file system refuses to create, edit, rename or remove a file once another folder has that path. A released replica is not deleted then either.

**What was weighed.** Calls relative to a handle of the folder would close that window too, but every layer between the store and the system, and the fake file system, takes paths.

**Cost.** One `stat` for each file that is created, renamed or removed. A mount in the microseconds between that and the call is not seen.

**Test.** `TestAStoreLeavesAloneAFolderThatTakesItsPath` in `internal/server/node`.
