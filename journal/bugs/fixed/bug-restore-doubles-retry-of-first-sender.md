# A retry that comes just as a restore begins is stored twice

State: fixed

**Found by** an independent test of restores.

**How it shows.** A sender starts once `status` shows the restore, as the manual says. Its retry of a request in the backup, with precise times and no key, is stored again.

**Cause.** Such a request's key covers the cluster's deletes, and the restore is recorded before it has committed the backup's.

**Fix.** The restore's record names the last of its deletes. Until the map has that one, a gateway holds such a request, unless its lines are later than all in the backups.

**Cost.** If the restore is interrupted just then, those requests get 503 until it is run again or given up.

**What failed.** Committing the deletes first made every such restore fail, since a gateway takes a backup's deletes only under a recorded restore.

**Test.** `TestARetryWaitsForTheDeletesOfARestore` in `cluster/backup`.
