# A small zone's short outages moved its replicas to the other zones

State: fixed

**Found by** an independent check of what clients sent and got back, on six nodes in three zones, with one zone at a time cut off for 4 to 9 s.

**How it showed.** Twelve of 21 cuts began with a shard in only two zones, and 161 reads that should have been complete were partial.

**Causes.** Silence was blamed on no node only if over 2 nodes, and over a fifth of all, shared it. So each outage of a small zone counted against its nodes, and the third made them unreliable.
And a node that was unreliable, or had a slow disk, was passed over for any other, in whatever zone.

**Fix.** Nodes that go silent with their whole zone are not blamed. A node is passed over, or emptied, only for a substitute with which its shard spans as many zones.
Without one it is waited for and taken back like any other. A node that stays down for `--replace-after` is still replaced, in another zone if need be.

| option | why not |
| --- | --- |
| Call any two nodes many | Two unrelated deaths would hold back repairs for 15 minutes, and one zone of six is under a fifth anyway |
| Only stop the blame | Nodes that fail one by one, or are alone in their zone, would still cost the zone |
| Only keep the zone | With a fourth zone, each third outage would copy a whole zone for nothing |

**Price.** A zone's last node keeps its replicas although it is slow or keeps crashing. The other two members carry the shard meanwhile. `admin drain` moves them.

**Tests.** `TestShortOutagesOfAZoneMoveNothing`, `TestAvoidingANodeCostsNoShardAZone` and `TestARepairPrefersASlowNodeToLosingAZone`.
The simulation requires a slow or crashing node to be replaced if it has a substitute, and kept if not.
