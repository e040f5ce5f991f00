# A floor for cluster versions

Every cluster version left a check and a fallback behind, so that a member could run beside any earlier program that spoke the same protocol.
At version 6 there were about 40 comparisons of versions. Only the roll from the last release was tested, and the LogQL planner's own unit tests ran nothing but the fallback that no finished cluster used.

## Decision

This release runs at version 5 or 6, and so beside 0.3.3 and nothing older. Stored maps, segments, backups and archives of every version still open.

The invariant is that **no member acts on a map below the floor**. It is kept in two places:

- A node or a gateway does not publish or save such a map (`agent.usable`). It only offers the map to control, which may have lost its own. So no code behind the agent sees a version below 5.
- A controller with such a map plans nothing but the rise to 5 (`control/floor.go`).

That rise is the one step that cannot be undone, so it needs evidence that the earlier cluster has stopped.

| a new member finds | then |
| --- | --- |
| an old control member, while no map is known to be raised | it exits, and names that member. A control member does so before it starts etcd, and a node or a gateway before its first heartbeat |
| as the controller, an old node or gateway, and the map is not yet raised | it exits, and the old member goes on |
| as the controller, that every node runs a later program | it raises the map at once |
| as the controller, that some node does, and that no old program has connected for 8 s | it raises the map |
| as the controller, an old member after the rise | the old member is refused, and exits |

The rise from 5 to 6 follows the usual rule, so a node that is away holds it back.

## Options

| option | drawback |
| --- | --- |
| Raise the version as the map is decoded | A new node beside a running old cluster would write new formats at once. It would also offer its raised map to the old controller, which would then exit as too old |
| Act as at version 5, whatever the map says | The same writes, for the second before the node hears control, or for as long as control is down |
| Refuse old programs in the wire's greeting | Releases 0.3.0 to 0.3.3 send the same greeting, and the last must be let in |
| Have a new controller refuse old members, raised or not | One upgraded control member would end every old node and gateway within a second |
| Raise only once every node is heard, as for other versions | One dead node would keep the whole cluster from serving |

The cost is that nodes and gateways serve only once control is up, at the first start after such an upgrade. With a node away, that takes 8 s longer.

## What went

About 360 lines of the program went, and about 275 came, of which about half are the floor itself. The ten comparisons that are left, besides those of the floor, are for version 6.
A review had estimated 400 to 500 lines, but receipts had already removed some of those.

- In the map: `AllowsColdLines`, `AllowsNewEras`, and preludes that could be missing.
- In control: changes of the settings with no claimed era, a map with no gateways, a controller with no legacy, `refuseEarlyAlerts`, `errNoColdLines` and `restore/lock`.
- In gateways: a standing by any quorum, leases from nodes that told only of their rules, and the refusals of alerts, saved searches and Loki's API during an upgrade.
- In plans: implied `dataset` stages that could be dropped again, and a whole second way to plan LogQL, with `Schema.Origins`, `dropStored` and `AsLabels.Only`.
- In nodes: merges with no index of grams, an archive with no indexes, `Export.Find`, `Export.Weigh` and `ColdVersion`. Their field numbers stay retired.

## What stayed

| kept | because |
| --- | --- |
| The map's fields 52 and 53, `takes_settings`, and `ListsWhole` | 0.3.3 hashes or reads them |
| A rule of a delete without `ReadsElements`, and a manifest's assumed version | They are stored |
| The refusal of the `backup` and `restore` commands of old releases | A command is no member, so the floor does not stop it. That of 0.1.0 is now always refused, and not only after a delete or a growth |
| The client's going on without a ticket | The same path serves a caller who is refused |

## Wrong guesses

A member used to rewrite an identity of version 1 as it started, to shut out 0.1.0 and 0.2.0. So merely trying the new program on one machine left no way back. The rewrite now waits for a raised map.

The test of a node that misses the full stop first expected the other two to serve. They do after 0.3.0. Earlier releases leave no proof that a machine has not rebooted, so their replicas wait for the third, as after a loss of power.

## An upgrade that cannot roll

From a release before 0.3.3, or a cluster version below 5, stop every member, replace the program, and start them all. The cluster serves again once control has heard from the nodes. If an old member still runs, the new members exit and name it, and the operator can still go back. A node that was down must be upgraded before it is started. In a roll from 0.3.3, retentions and quotas may change before the version is 6.
