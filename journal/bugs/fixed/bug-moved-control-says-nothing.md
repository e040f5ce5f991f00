# Control members that all get new addresses elect no controller, and do not say why

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Three members were started at new addresses with their directories. After a minute there was no controller, and nothing in their logs. Ingest and search went on.

**Cause.** Each resumed its etcd, which calls the addresses that it has stored. The manual promises a new address only to nodes, and had no steps for this.

**Fix.** Such a member logs its old address and the way out, and [the manual](../../../docs/operations.md#control) has it: empty directories, after which control recovered from the nodes in 4 s.
Members do not discard their data by themselves, since the new addresses may be a mistake.

**Cost.** None.

**Test.** `TestControlThatHasMovedSaysWhatToDo` in `internal/cluster/control`.
