# One bad sector under `map` or `identity` keeps a node down

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With EIO on either file, a node exited at every start, and all its sound replicas stayed out. A wrong checksum in the same file was mended.

**Cause.** Every error in reading them, but for a missing file, was fatal.

**Fix.** A bad sector or inode counts as a wrong checksum does, by the store's own list of such errors. Other errors, such as a lack of permission, still stop the member.

**Cost.** None.

**Test.** `TestANodeWithAnUnreadableMapOrIdentityRejoins` in `internal/cluster/control`.
