# A retry that comes just as a restore begins is stored twice

State: open

**Found by** an independent test of restores.

**How it shows.** A sender starts once `status` shows the restore, as the manual says. Its retry of a request in the backup, with precise times and no key, is stored again.

**Cause.** Such a request's key covers the cluster's deletes, and the restore is recorded before it has committed the backup's.

**Tried, and not kept.** Committing them first made every such restore fail, since a gateway takes a backup's deletes only under a recorded restore.
Not tried: the restore's record could count its deletes, and gateways could hold such requests until the map has them all.

**Test.** `TestARestoreShowsOnlyOnceTheClusterHasItsDeletes` in `cluster/backup` is expected to fail.
