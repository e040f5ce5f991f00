# A stored batch does not always show whose it is

State: fixed

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md), and an independent check of clients' records.

**The two histories.** A request goes to a dataset by an alias in one, and by the dataset's name in the other. The alias moves, and the same key and body come by it. That is a retry in the first history, and a new request in the second. What is stored is the same if:

- the batch is from before cluster version 5, which has no mark;
- a delete has taken its first and last line, which have the mark;
- the batch has expired or gone with its dataset, and only a delete's list remains. A delete of any one line will do, even a middle one, followed by a move of the alias and the dataset's removal;
- it is from before version 4, when IDs did not cover the tenant, and all its lines are deleted.

**How it showed.** Such a request counted as a retry. In the second history it got 200, and its dataset had none of its 200 lines.

**What happens.** It counts as a retry, and the gateway logs a warning. No 200 is right in both histories: one needs the lines to be stored, and in the other that repeats them, or undoes their delete.
There is no doubt if [an earlier chunk](bug-conflict-saves-part.md) shows whose it is, or if it has a `stream`. That is its sender's name, and the IDs cover it.

**What failed.** Such a request was refused with 409. That is right for the second history, which needs two senders with one key and one body. But it met true retries of one sender far more often: 0.5% to 2.7% of the sends in random histories, and four in a check of clients' records across an upgrade on 30 nodes, which called it a broken promise.
Shippers discard on 409, so a retry whose first try was saved only in part would lose the rest. And a large request could be refused after some of its chunks were saved. The refusal was undone before it was released.

**Other options.**

| option | drawback |
| --- | --- |
| 503 | No evidence will come, so a shipper would hold all its later lines for good |
| Store it anew | Every true retry would be stored twice, or bring deleted lines back |
| Keep the mark in a tombstone | The archive's check knows a tombstone by its hash, so members of 0.3.2 would not know such a one |
| Name the sender in a delete's record | It changes a format that every member reads, and does nothing for earlier records |

**What still fails otherwise.** A request with no tenant has the IDs of a tenant's equal one from before version 4, so replicas take it for that. The dataset has its lines. Other IDs would make every such sender's retry cross the upgrade.

A batch of any release names only one carrier. If that has stayed, and the same key and body come by an alias or role that has moved away, the batch is the same whether or not they came that way before. The request is stored in its new dataset.

A move under version 4 is dated some milliseconds before gateways have it. A batch that arrives in between may have come by the alias, or by the dataset's name after the move. Its retry is stored anew, since the other choice could lose lines.

**Test.** `TestAMovedSendersRequestIsStoredThoughAnothersEqualOneIsDeleted`, `TestATenantsRequestIsStoredThoughAnothersEqualOneFromBeforeTheUpgradeIsDeleted` and `TestAMovedSenderIsToldFromOneThatStayed` in `write/intake`.

**Fix, later.** The question went away with [receipts](../../ingest/retry-receipts.md). A retry is a request that names its dataset as its first try did, and the receipt records that first try. A request from before receipts can repeat across a move, and is never taken for another sender's.
