# After an archive's history was given up, answers lacked lines that it still had

State: fixed

**Found by** comparing a count with a backup, after `accept-loss`.

**How it showed.** The count gave 150 lines, and the backup 160.

**Cause.** Searches read only the segments that a commit has made cold. The store may lose just that commit, or one replica may upload again what the others have dropped.

**Fix.** A replica marks as cold every segment from the times that were given up.

**Cost.** None.

**Test.** `TestWhatAnArchiveStillHasIsFoundAfterItsHistoryIsGivenUp` and `TestWhatOneReplicaUploadsAgainIsFoundByTheOthers` in `cluster/archive`.
