# A keyed retry is stored twice if cluster version 5 dates a line otherwise

State: fixed

**Found by** a reading of [the change to dates](bug-date-in-a-value-moves-a-line.md).

**How it shows.** A request with a line such as `INFO saved Order(date=DATE)` is stored before the cluster version rises to 5, and retried after. Its other lines are stored twice too. None is lost.

**Cause.** A keyed batch's ID covers its lines' times where they depart from the base rules, and a gateway did not look for a first try under the former times.

**What failed.** Giving a new reading the old IDs let [one ID name two batches](bug-keyed-text-keeps-misread-times.md).

**Fix.** The reader notes that it has passed over a date by a new rule. If the request may be from before the upgrade, the gateway reads it in the former way too, and asks for the batches that only that reading gives. If one is stored, it saves that reading again.

**Cost.** Such a request is read three times, in the hour after the upgrade, and later if its lines are from before it. Other requests of several chunks are hashed once more. Beside a missing shard, a request that is read three times [can be refused](bug-mentioned-date-stops-diverting.md), even if it is new.

**Test.** `TestAKeyedRetryIsStoredOnceIfTheUpgradeDatesALineOtherwise` and `TestARedatedLineAmidManyChunksCostsNoLine` in `internal/write/intake`.
