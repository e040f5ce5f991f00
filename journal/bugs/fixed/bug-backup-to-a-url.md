# `backup s3://bucket/x` succeeds, and writes to a local folder

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** The command reported success, and left a folder named `s3:`.

**Cause.** Any argument was taken for a path.

**Fix.** `backup` and `restore` refuse a URL or `host:path`, and say to mount the storage.

**Cost.** None.

**Test.** `TestARemotePlaceIsRefused` in `internal/cluster/backup`.
