# The map lists the gateways, and two rare events wait for them

Two wrong answers came from a gateway that nobody waited for. One was [beyond a cut](../bugs/fixed/bug-gateway-beyond-a-cut.md) when a loss was accepted.
The other was down when [two old disks](../bugs/undecidable/bug-rollback-without-witness.md) proved each other, and alone had the marks to tell.

## Decision

Control lists each gateway that it hears in the map. A gateway has an ID in its directory, so one that moves or is emptied takes its own place.

| event | waits until |
| --- | --- |
| A shard starts over after a loss | each listed gateway has that map, or has been gone for a minute, or most of the nodes that it knows have had the map for 15 s. Then a lease more |
| Two replicas start together with no receipts | their nodes have the latest map, from control or else from every node, and the marks of each listed gateway that is not excused. They save lines meanwhile, answer only as a last resort, and gain no fellow |

A gateway answers in full only while it has its *standing*, a lease of 2 s. The controller renews that, and so do all the nodes together. Half of the nodes will do for a
gateway that is listed, unless it has since been stopped or paused for a minute, by a time that it stores. Any quorum will do for 15 s more, which covers an election.
So control and half of the nodes can be down for ever, and a gateway can restart meanwhile.

A gateway that stops says so, and control puts its marks in the map. After a minute it is *gone*, and it leaves the list a minute after most nodes know that.
An operator can call a dead one gone, with `admin remove-gateway`. It stays listed for the minute in which it could still start with its standing.

Once a gateway has been silent for 5 s, control puts the end of every replica's log in the map, and *excuses* it. Those marks show whatever its own would,
so a gateway that died long ago holds up no reboot. Control does the same for one that is removed or emptied. That needs every member of every shard to be up and sure of its disk.

## Options

| option | drawback |
| --- | --- |
| Partial whenever neither control nor every node is heard | Every search fails while control is down beside one dead node. It remains as `--partial-when-cut-off` |
| A long lease from control alone, which `accept-loss` outwaits | A short one stops searches in each long outage. A long one stops a stranded cluster's ingest for as long |
| Each gateway's word, with no list | A new controller cannot know whom the last one heard |
| Wait for a dead gateway's marks for ever | One that nobody removed would turn a later loss of power into an outage |
| Wait for them for a fixed time | It is a guess, and wrong whenever the gateway starts later |

## Costs

- `accept-loss` takes 2.3 s longer, or 17 s beside a silent gateway. If that has died with half of the nodes, or nodes have since been added, removed or readdressed, it also takes `admin remove-gateway` and a minute.
- While control and a node are down, a gateway answers partial if it is new, was away for over a minute, or has heard under half of the nodes for 15 s.
- After two machines of a shard reboot together, it is missing while control and any node are down. It is also missing while a gateway that went down with them stays down and is not removed.
- A gateway takes about 0.1 s longer to stop.

## What is left

- An operator can remove a gateway that is running beyond a cut, or that starts there within the minute. To refuse that start its standing would fail every restart while control and a node are down.
- If every node that a gateway knows was given up, it can start among them after its removal. That side is then a whole cluster with control down.
- A control that has lost its state lists only the gateways in the newest map that it is offered. Nodes on old disks, with control down, know only those in their own maps.
- A gateway that is cut off from control alone is excused, and goes on saving lines.

## Wrong guesses

An independent test of the first version found five faults, on real processes.

- It asked for most of the nodes, so losing a zone with half of them and the controller made searches partial for 3 s.
- A gateway lost its standing by saying goodbye, or by a minute without a quorum. It then stayed partial beside a dead node until control returned.
- A gateway that was removed or emptied within 5 s of its death left no positions in the map.
- A shard could be moved off replicas that were waiting for a gateway, and the new ones waited for nobody.
- Nothing said that a removed gateway must stay stopped for the minute.

## What an accepted loss waits for

After `accept-loss`, a shard waits for any gateway that could still answer from the nodes that were given up. `admin remove-gateway` takes effect in a minute, for which the gateway must stay stopped. A node that was replaced earlier and is still down must be started or removed too, since its disk may have the lost lines.
