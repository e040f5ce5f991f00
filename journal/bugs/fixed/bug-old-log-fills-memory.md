# After an upgrade, every node ran out of memory while it opened its logs

State: fixed

**Found by** an independent tester of upgrades.

**How it showed.** Release 0.1.0 held 120,000 lines with one 15 kB stack trace in logs of under 1 MB. Under 1.5 GiB, all three upgraded
nodes died at each start.

**Cause.** An old log keeps a repeated line once, and a new memory table does not. Opening a store put the whole log into tables before
anything was sealed.

**Fix.** Tables beyond the usual five are sealed while the log is read. The first commit lists their segments, so a crash before it leaves
the old log in force. If the disk takes no segment and the log needs over 32 tables, the replica stays closed until it does.

**Cost.** Such a replica takes some seconds longer to open, once. One that stopped in a bulk load also seals its backlog before it opens.

**Test.** `internal/storage/store/replay_test.go`.
