# A minute of 0.1.0 takes the deletes and growths out of an upgraded cluster's map

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** An operator started 0.1.0 on an upgraded cluster, saw the nodes refuse their logs, and went forward again. After a delete, no shard could be searched any more.
After a growth, keyed retries went to other homes, and a complete count gave 245 for 200 lines.

**Cause.** The map had new fields under its old version. The old controller skipped them, and wrote the map back.

**Fix.** The map has version 2, at which 0.1.0 stops. Version 1 is still read.

**Cost.** None. There was no way back before.

**Test.** `TestTheFirstReleaseCannotReadTheMap` in `internal/model/shardmap`.
