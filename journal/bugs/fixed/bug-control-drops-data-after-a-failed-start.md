# A control member that started with no free inodes discards its data once it has room

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Control restarted on disks that were out of inodes. With room again, two or three members logged "starting over without its data", and the map was recovered from the nodes.

**Cause.** The check for room needed one inode, and etcd needs more. Its failed start left its log locked by the program itself. The next start met that lock, which was taken for damage.

**Fix.** After a start that failed for lack of room, the member waits for room and then replaces its program. The check for room takes 8 files.

**What failed.** A test that restarted one member did not show the bug: beside a leader, a member joins afresh and never opens its old log. Pointing etcd's trial file at `/dev/full` fails the start before the lock is taken.
The test reaches only the check for room. A disk that fills between that check and etcd's start has no test.

**Cost.** None.

**Test.** `TestControlKeepsItsDataAfterAStartThatLackedInodes` in `internal/cluster/control`.
