# Lines outlive their dataset's removal just after a delete

State: fixed

**Found by** an independent check of [the fix for reused names](bug-restore-renews-lines-under-reused-name.md). No release had it.

**How it shows.** Within 2 s, one dataset is removed and added again, a delete is made, lines are saved in another dataset, and that is removed. Its lines are never erased, and show again if its name is added.

**Cause.** The delete covers arrivals to the end of the first dataset's prelude, up to 12 s ahead, and every new line is given a later one. A removal reached only 10 s ahead.

**Fix.** `Map.RemovalHorizon` passes every arrival that a gateway can have given a line of the dataset.

**Test.** `TestARemovalTakesLinesThatADeleteHasDatedAhead` in `internal/model/shardmap`.
