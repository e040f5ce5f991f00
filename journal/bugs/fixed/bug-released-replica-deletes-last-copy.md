# A node that returns after a loss deletes the last copy of the lost lines

State: fixed

**Found by** a developer, while looking for other cases of [the dropped survivor](bug-survivor-dropped-while-forming.md).
**How it showed.** A dead node is replaced and released, the shard later loses its disks, and the node returns with the old lines.
Or a given-up node starts once on an empty directory, which the members "recover", and then on its real disk. Either way it deleted its files at once.
**Cause.** A node deleted any replica that its map left out. Control's release was about the past, or about another disk.
**Fix.** The replica asks all three members whether they are proven, and deletes nothing before they have said so. Its record also notes that a loss was accepted
without it. It reports that, control gives it up (`Shard.Reclaim`), and the members copy its log before it is released.
**Cost.** A replica that has moved away keeps its disk space while its shard is not whole. One new field in the replica's record, and one in its report.
**Test.** The tests in `internal/replication/replica/release_test.go`.
