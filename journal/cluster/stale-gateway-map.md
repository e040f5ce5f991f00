# A gateway that sees a newer epoch asks every node for the map

**Decision.** A gateway that cannot reach control asks three members of shards for the map, as before. If one of their replicas then reports an
epoch that the map lacks, it asks every node.

## The problem

In seed 7007311 at 837edba, with `-delete`, a zone was cut off link by link with the controller. Meanwhile a planned swap took a shard from
nodes 2, 4 and 1 to nodes 2, 1 and 3. Node 2 was inside the zone. The gateway, and nodes 1 and 4, had already lost control, so those two
heard of the new epochs from their peers. A peer passes on the shard's entry, and not the map.

Node 3 had the map, and the gateway could reach it. But the gateway asked only the members in its own map, so it never asked node 3. Node 1 confirmed each write,
node 4 refused it, and after 5 s it failed, though two good replicas were within reach. The judge was right, and the deletes played no part.

## The options

Only the last was built. The others were reasoned about.

| option | |
| --- | --- |
| draw the three from all nodes | finding the one node with the map is then luck, at 2 s a draw |
| always ask every node | while control is down, each gateway would dial the whole fleet every second or two |
| have nodes hand over their replicas' entries | this is the complete mend. But the gateway would route by a map that control never made, and deletes and added shards rely on an entry agreeing with the rest of its map |
| **ask every node once a replica is known to be ahead** | the answers already had the reports. It costs nothing while no epoch changes |

With only that change, the seed's write is acknowledged after 2.1 s. Package agent's `TestACutOffGatewayGetsTheMapFromAShardsNewMember` fails without it.

## What is left

The new member may lose control too, between its last report and the swap, and hear of the swap from a peer inside the zone. If all the other nodes
outside have lost control by then, none has the map. That shard's writes are then diverted, or refused if there is no other shard, until the cut ends.
The window is about one tick of the planner, 100 ms. No seed has shown it.
