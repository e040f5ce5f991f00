# The archive took four things about its store on trust

State: fixed

**Found by** reading the code, and an independent test of the archive.

**How it showed.** A proxy's bare 404 passed for a lost object. A copy, or a recovered archive, could be in a store that overwrites. A directory shows a commit before it is durable. `recover` from a directory kept `hot`, though nobody had called that directory durable.

**Cause.** The S3 library makes up `NoSuchKey` for any 404. Only a new archive was probed. Only a commit's maker synced its folder. `recover` skipped the checks of `apply`.

**Fix.** Only an S3 error means absent. `apply` and `recover` probe every store. A reader syncs the folder before it applies a commit. No line leaves the nodes for a directory that is not `durable`, and `status` says so.

**Cost.** In a directory, one sync of a folder for each commit that a replica reads.

**Test.** `TestOnlyTheStoreCanSayThatAnObjectIsAbsent`, `TestACopyInAStoreThatOverwritesIsRefused`, `TestACommitCountsOnlyOnceItIsDurable` and `TestNoLineGoesToARecoveredDirectoryThatIsNotDurable`. No power was cut.
