# A batch of an earlier release does not show whose it is

State: undecidable

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md).

**The two histories.** Before cluster version 5, a request goes to a dataset by an alias in one, and by the dataset's name in the other. The alias moves, and the same key and body come by it. That is a retry in the first history, and a new request in the second. The stored batch is the same.

**What happens.** It counts as a retry, as it would have without the move. To store it would repeat every true retry, and undo deletes.

A request with no tenant likewise has the IDs of a tenant's equal one from before version 4, so replicas take it for that. Other IDs would make every such sender's retry cross the upgrade.

A batch of any release names only its first carrier. If that has stayed, and the same key and body come by an alias or role that has moved away, the batch is the same whether or not they came that way before. The request is stored in its new dataset.

A move under version 4 is dated some milliseconds before gateways have it. A batch that arrives in between may have come by the alias, or by the dataset's name after the move. Its retry is stored anew, since the other choice could lose lines.

A batch that has expired, or gone with its dataset, may still be listed by a delete, which names no sender. It counts as a first try, since otherwise every true retry would bring the deleted lines back. If its dataset was removed, the reply calls the lines dropped.
