# A keyed retry is stored twice if cluster version 5 dates a line otherwise

State: open

**Found by** a reading of [the change to dates](bug-date-in-a-value-moves-a-line.md).

**How it shows.** A request with a line such as `INFO saved Order(date=DATE)` is stored before the cluster version rises to 5, and retried after. Its other lines are stored twice too. None is lost.

**Cause.** A keyed batch's ID covers its lines' times where they depart from the base rules, and a gateway does not look for a first try under the former times.

**What failed.** Giving a new reading the old IDs let [one ID name two batches](bug-keyed-text-keeps-misread-times.md).

**Left to try.** Read such a request again with `Options.Former`, and ask the replicas for those batches first, as after a change of rules.

**Test.** `TestAKeyedRetryIsStoredOnceIfTheUpgradeDatesALineOtherwise` in `internal/write/intake`.
