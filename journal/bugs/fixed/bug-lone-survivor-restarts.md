# A restart of a shard's only member strands it, though it holds every line

State: fixed

**Found by** an independent tester of the core.
**How it showed.** `accept-loss` went on from a replica with every saved line. That node was restarted before its first new copy was ready, and never counted again.
**Cause.** A replica with no peer was never proven, since an old disk would pass for the right one.
**Fix.** A shard with one member saves nothing. The map says since which epoch that is so, and the replica stores that epoch while it is proven.
A disk with that epoch holds everything. Such a proof lapses when the shard gains a member, since the disk may be from before that.
**Cost.** One new field in the map, and one in the replica's record.
**Test.** The three tests in `internal/replication/replica/lone_test.go`.
