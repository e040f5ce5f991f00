# A retry is bound to its first try

A request's IDs depend on its dataset and on what the rules make of it. So a retry that crosses a change must find out whether its first try was stored.
Gateways used to ask only about the rules, only for 15 minutes by the lines' own times, and only the nodes that they heard. They took silence for no.

## Decision

- **The history** has every change of what decides IDs: the rules, the dataset that a name or a role leads to, and the upgrade to cluster version 4.
- **A gateway divides a piece** as before each change, and asks for those batches. If one is held, is cold, or is listed by a delete, the piece is saved in that way again.
- **No** takes two proven replicas, and every member's word that it takes no batch of the earlier settings. A replica gives that word for a peer whose log it has copied since the peer closed. Anything less is 503.
- **A gateway that has sent one division,** and has not had it refused by every recipient, finishes that one unless another is stored.
- **A survey** after each change tells a gateway which times the shards hold from then on, and where diverted batches lie. Later lines outside those times need no question. The gateway stores it, so that it can start beside a missing shard.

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
- It gets 503 while its earlier home is missing, or the archive is down and its lines would be cold. A change beside a missing shard leaves no survey, so that applies to new lines too until the shard is back.
- If a node is down across the change, it waits until control has dropped that node, which takes seconds.

## What is left

- [A first try that only a dropped node has](bug-first-try-on-a-dropped-node.md), and two cases of diverted ones.
- Refusals [beside a missing shard](bug-past-rule-change-stops-diverting.md), and [beside a dead node while control is down](bug-change-beside-dead-node-needs-control.md).
- [Made-up lines, once the others' dataset is removed](bug-removed-dataset-doubles-made-up-lines.md).
- While an upgrade rolls, two proven replicas' no is enough.
