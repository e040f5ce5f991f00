# Letting the second fault choose how a shrink ends

**Decision.** Control still drops a silent member after 3 s, but puts off the commit while that node is expected back. If the node returns, the shrink is undone.
If a member restarts, it is committed at once. Only the planner changed: no message, format or rule of the protocol did.

## The problem

C was down for 10 s, B stopped, and C came back. The shard stayed [missing](../bugs/open/bug-pair-needs-both.md) until B returned, though two good replicas were up.
Had control done nothing, C would have proven itself from A by its [receipt](receipts.md). But then a reboot of B, or an empty disk there, would strand the shard for as long as C is dead.

| second fault, with C dropped | committed | undone |
| --- | --- | --- |
| B reboots or is emptied, and C stays away | serves | missing |
| B is away, and C returns with its receipt, or was only paused or cut off | missing | serves |

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| shrink only after 30 s | swaps one row of that table for the other, and the first row's failure ends in a doubt |
| control drops B from the pair by itself | the model's `pairNeverShrinks` gives a wrong answer after one bad disk |
| the same, but a pair's proof with no receipt needs control's word that the epoch is current | unsound where control shares the nodes' machines. A's machine goes back to an old disk, C dies, and B returns. A's and B's control members are a quorum that never heard of the change |
| a committed pair's member answers with the dropped node | it cannot know that a second process has not taken its place beside B |
| store in the map that the commit is allowed, and choose later | B's control member would keep that through an undoing that it missed, with the same result as two rows up |
| **keep the reports in the controller's memory, and choose later** | kept. The model already lets control act on a report at any later time in its epoch |

## When the commit is made

| event | why |
| --- | --- |
| a member reports that it is unproven or failing | it needs the commit |
| the dropped node is drained, unfit or unreliable, or returns empty | nobody waits for it |
| 20 s pass, or `--replace-after` if that is less | a process has restarted by then, and a longer wait widens the first cost below. It runs alongside the wait for a copy, so none starts later, [unless the shrink came late](../bugs/fixed/bug-second-failure-commits-at-once.md) |
| a control member is down, and both members are well | the next fault could leave no controller. So when one of three machines dies whole, nothing is put off |
| a member has been away for `--outage-replace-after` | the controller will not last for ever |

`accept-loss` commits and abandons in one step, so a survivor that holds everything still brings no doubt.

## Measured

Three real nodes took a line every 2 ms or so. One was killed, a second 10 s later, and the first was started 5 s after that. Before, all three shards were missing for the 20 s watched.
Now they were complete and writable 1.1 s after the start. Both runs ended with a count equal to the lines acknowledged. That is one run each, on a crowded machine.

An independent tester found the same, 1.4 s, and compared the longest time without an acknowledgement or a complete answer with the release before, in one run each.

| scene | before | deferred |
| --- | --- | --- |
| a rolling restart, each node down for 7 s | 0.15 s | 0.14 s |
| a zone of two nodes is frozen for 8, 18 and 30 s | 0.22 s | 0.26 s |
| a member is killed and started at once, 10 s after a death | 0.43 s | 0.62 s |
| a member returns with no receipt, 15 s after a death | 1.3 s | 0.33 s |
| the same, and the controller went with it | 0.34 s | until the dead node returned |

It needs no cluster version: every earlier node and controller already handles a shrink that has not committed. Four rolling upgrades, with kills and changes of controller during the wait, gave no wrong count.

## Costs

- The reports [outlive an election](legacy.md), but not a restart of most of control. So a loss of power everywhere within 25 s of a node's death strands the shard. The window used to be about 5 s.
- A controller that is frozen through an undoing still has its reports. Its commit fails unless a quorum of etcd has also gone back to within its term. That was always so, for 0.1 s, and now for the length of the wait.
- A restore is refused, and adding shards waits, while a commit is put off.
