# A gateway goes by its settings only under a lease

A gateway chooses a request's dataset, access and rules from its own map. After a pause, a cut or a restart, that map could lack a change whose command had succeeded.
Nodes checked some of these choices, but one stale replica was enough to store an unmasked line, and nothing checked roles or aliases.

## Decision

No request is decided until `Agent.Vouch` says that the gateway has every change that was confirmed before it. That holds while the gateway has a lease of 2 s, counted from when it asked.

| giver | gives a lease | a change waits |
| --- | --- | --- |
| the controller | with each heartbeat's reply, which follows any new map. It must have had etcd's word within 1 s that it still leads, since it may have been paused with the gateway | for each gateway to report the change, or to have been silent for a lease. A new controller first outwaits the last one's leases |
| a quorum of nodes | when the controller's is 1.25 s old. Each says how far its map has come, and the gateway fetches any that is ahead | for a quorum that has the change, and whose leases on earlier maps have run out |

A quorum is two members of every shard, or else two of some shard and most of the nodes. Any two share a node. Settings, deletes and the opening of new shards all wait in this way.

Without a lease, writes wait and then get 503. Reads are busy, or partial on a cluster with no credentials, where old settings show nobody too much. Tails keep their places.
`status` and the commands that go to control still work, after a second, since an operator needs them to mend the cluster.

## Options

| option | drawback |
| --- | --- |
| Nodes check the revision in each request | It comes too late: a stale replica stores the batch, and its peers copy it. A read's refusal by old roles reaches no node at all |
| Ask two members of any one shard, for each request | A change then needs two members of every shard, so one missing shard fails every revocation and saved search. Each request pays a round trip while control is down |
| Only the controller gives leases | Nothing works while control is down |

## Costs

- A gateway that hears neither a sure controller nor a quorum takes no lines, even for a shard that it could reach. With credentials it shows none.
- A change takes up to 2.3 s longer beside a silent or cut-off gateway or a node that has just started, and 3.3 s just after an election.
- While control is down, each gateway asks every node once in 1.25 s. The controller reads one key from etcd four times a second.

## What is left

- A lease trusts that one of the gateway's two clocks, wall and monotonic, runs on through a pause.
- A change that was not confirmed binds only the members that have heard of it.
- A gateway judges a quorum by its own map. If it is cut off together with most of the nodes, and an operator then adds, removes or gives up enough nodes, both sides have one.
- A controller whose disks have gone back gives leases until some member shows it that.

## What an absent gateway costs a change

A command that changes the settings takes about 2 s longer beside a gateway that is paused, down or cut off.
