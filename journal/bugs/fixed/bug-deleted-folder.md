# A node whose folder is deleted confirms lines into the deleted log, and is never refilled

State: fixed

**Found by** an independent tester of the core.
**How it showed.** After `rm -r shards` under a running node, a request got 200 that only one disk held. The node then failed at each seal until it was restarted.
**Cause.** An open file takes writes and syncs after it has been deleted. Nothing looked at the path again, or reopened a replica.
**Fix.** After every sync, and once a second, the node checks that the folder is the one that it opened, and has a log. If not, the sync fails,
so nothing is confirmed. The node closes the replica and opens it afresh, and the peers refill it.
**Cost.** Two `stat` calls for each sync.
**Test.** `TestAFolderThatIsDeletedUnderARunningNodeIsRefilled` and `TestASyncFailsOnceTheFilesHaveVanished` in `internal/server/node`.
