# Who is answering

**Decision.** Every connection and every replica folder names its cluster and node, a folder its shard too, and whoever
uses one checks. A wrong connection is dropped and dialled again. A wrong folder is renamed out of the way, never
deleted, and the replica is refilled from its peers. Every confirmation names its machine.

## The problem

Only requests between peers carried a cluster and a node. Gateways and relays trusted an address, and a node trusted
whatever lay under `shards/N`. The tests in `internal/server/node/{address,folders}_test.go`, run on b2e3646, showed:

| mistake | at b2e3646 |
| --- | --- |
| another cluster's node listens at a dead node's address | it stored our writes, and gave a wrong answer as complete |
| another cluster's control member takes a control address | the node exited |
| a node starts with another cluster's `shards/` | a complete answer had the other cluster's line |
| a node restarts with another's `--machine`, and the third dies | one machine acknowledged a line |
| a node's new name leads nowhere yet | `/ready` passed |

## Connections

A pool's key is now `wire.Target`: the address, and who must be there. Changing the key's type made the compiler find
every caller, and removed the gateway's guess at which of two nodes with one address was the live one.

Only reasoned about: a cluster and node in every message (more bytes, and the link would stay attached to the wrong node,
which was what kept searches partial for minutes); identity in certificates (all members share one, and loopback has none).

The first six bytes of the greeting kept their meaning, so b2e3646 logs "the other end speaks protocol version 2, and
this one 1" by itself. That was checked with its binary in both directions, and its data then opened whole.

The control lane may be dialled with no cluster, and the agent decides. **My first rule was wrong**: it let a member stay
once it had met its own cluster at any `--control` address. That list may hold nodes, the member itself included, so a
node started in another cluster's place never exited. Only a control member counts now.

## Readiness

A node proves itself over connections that it dials, so a proof says nothing about whether it can be reached. Its peers'
reports of whom they cannot reach are up to a second old, and a restart can be quicker. So the evidence is the node's own: each
fellow member has connected to this run of it. **That too was too weak at first.** A peer with a stale map connected at the
old address, which still worked. The greeting now carries the address dialled. Gateways' connections are not waited for,
since a node does not know which gateways there should be.

## Machines

The map's word on machines is stale while control is down, so the confirmation carries a hash of the sender's own.
`replica.Quorum` checks it, which covers restores and resent batches too. Refusing a changed `--machine` was the other option,
only reasoned about: it forbids moving a disk, which is a fair thing to do.

The planner's property test then found a second way to the same state. A learner may share a machine with the member that it is
to replace. If another member died first, the learner took that one's place. It is now dropped instead.

## Folders

Exiting on a wrong folder would be simpler, but it leaves a shard on two copies until somebody looks. Renaming loses nothing.

Folders from b2e3646 have no label, and their record names no cluster. Two clusters that were set up alike have the same node
IDs, members and epochs. The evidence, strongest first:

1. Once a node has labelled its folders, or if its directory is new, a folder with no label is not its own.
2. The record names its shard, lists its peers and never itself, and has the members of its epoch.
3. Incarnations have 32 random bits, and peers store each other's. If two other members share one, and neither shares one
   with this folder, it is foreign.

A folder that no fellow has met [stays closed](../bugs/fixed/bug-unvouched-folder-spreads.md) until all have answered. So a foreign one is taken only at the upgrade,
and only if a second member has that cluster's folder too, or no fellow is left with a replica. Batches' arrival times, against the cluster's creation, were
rejected as evidence: a restore keeps them.

A damaged label is judged by the record, and does not cost the folder. No scrub reads labels, so the damage could wait
for months and then strike in a restart of several nodes.

## Planted bugs

The simulation reuses and rotates addresses, swaps folders, puts in foreign ones, and moves nodes to one machine. It found a
connection's node unchecked in 1 seed, its cluster in 39, one machine confirming twice in 42, a folder's cluster in 11, and its shard in 31.
Readiness and unlabelled folders are tested only with real processes and unit tests.
