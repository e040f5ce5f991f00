# A gateway that missed a delete acknowledged lines that stayed hidden

State: fixed

**Found by** an independent check of what clients sent and got back.

**How it showed.** A gateway was cut off while a delete ran. Just after the cut ended it was sent a request with precise times and no key, whose lines that delete had taken.
It answered 200, and the lines were in no later answer. Other retries were stored twice, with no delete between their tries. Five deletes beside a cut or paused gateway gave several of each.

**Cause.** Such a request's [own key](../../ingest/own-keys.md) covers the deletes in the gateway's map. A delete waits only 2.5 s for a silent gateway, and that one reached the nodes before it had the new map.
So it gave the batches the IDs that the delete lists.

**Fix.** A gateway that has not heard from control for 2 s says in each such write how many deletes it knows. A replica whose epoch demands more refuses, and the sender gets 503.
Two members of every shard have that epoch before a delete returns, so no quorum confirms the write. The gateway has the map about a second later, from control or from a node.

| option | why not |
| --- | --- |
| Use no own key while control is out of reach | Every retry during an outage of control would be stored twice |
| Have replicas check every such write | Each delete would fail the writes that were under way, and their retries would be stored twice |
| Hash again and write again, with no 503 | The third replica may have stored the first form, so a request that was sent once could be stored twice |

**Tests.** `TestAGatewayThatMissedADeleteTakesNoNewRequestForARetry`, `TestAWriteFailsAtOnceIfItsGatewayMissedADelete` and `TestAWriteThatMissedADeleteIsRefused`.
