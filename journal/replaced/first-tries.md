# A retry is bound to its first try

[Receipts](../ingest/retry-receipts.md) have replaced the search that this entry describes. Its fence and its surveys remain.

A request's IDs depend on its dataset and on what the rules make of it. So a retry that crosses a change must find out whether its first try was stored.
Gateways used to ask only about the rules, only for 15 minutes by the lines' own times, and only the nodes that they heard. They took silence for no.

## Decision

- **The history** has every change of what decides IDs: the rules, the dataset that a name or a role leads to, and the upgrade to cluster version 4.
- **A gateway divides a piece** as before each change, and asks for those batches. If one is held, is cold, or is listed by a delete, the piece is saved in that way again.
- **No** takes two proven replicas, and every member's word that it takes no batch of the earlier settings. A replica gives that word for a peer whose log it has copied since the peer closed. Anything less is 503.
- **A gateway that has sent one division,** and has not had it refused by every recipient, finishes that one if a shard's members have changed since, unless another is stored.
- **A survey** after each change and each restore tells which times the shards hold, and where diverted batches lie. Later lines outside those times need no question, and earlier ones need no answer from a missing shard. Nodes keep the surveys for new gateways.
- **Every place that may have the batch must speak:** its home, each stand-in, each shard that the survey still awaits, and an unfinished restore.
- **A batch must [show whose it is](../bugs/fixed/bug-moved-sender-is-taken-for-retry.md),** or lie where the request belongs anyway.
- **A change [waits for silent nodes](../bugs/fixed/bug-change-beside-dead-node-needs-control.md) to be dropped,** so that senders need not.

## Options

| option | drawback |
| --- | --- |
| Take the rules and the dataset out of the IDs | Replicas could hold different lines, or datasets, under one ID |
| A replicated claim before each write | A second sync for every keyed request, and a shard has no leader to decide between two claims |
| Always wait for the third replica | Any node's death would hold keyed senders, for good while control is down |
| No survey | Every keyed request would pay a round trip and up to nine runs of the rules, and none could be diverted |

## Costs

These fall only on a request that can be a retry, whose batches a remembered change alters, and whose lines are older than the gateway's survey or lie among lines that were dated ahead.

- It takes a round trip, and a run of each earlier list.
- It gets 503 while its earlier home is missing, or the archive is down, if its lines are dated among those from before the change.
- A change beside a missing shard leaves no survey, so it gets 503 [however it is dated](../bugs/fixed/bug-cut-gateway-diverts-retry-by-old-rules.md), until the shard is back.

## What is left

- [A first try that only a dropped node has](../bugs/fixed/bug-first-try-on-a-dropped-node.md).
- While an upgrade from before cluster version 4 rolls, two proven replicas' no is enough.
