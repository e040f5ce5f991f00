# Alert rules that outlive their gateway

Gateways keep no state and have no connections to each other, and control may be down. Yet a firing alert must not flap when its gateway dies, and a pending one must still fire.

## Who runs a rule, and where its state is

| option | searches, for 1,000 runs a minute and 10 gateways | why not |
| --- | --- | --- |
| every gateway runs every rule | 167 a second | three times the 50 a second that a cluster is sized for, and ten copies of each webhook |
| one gateway by hash, which rebuilds the state by running past ranges | 17 | it cannot learn what the receivers were told, so a webhook misses the end of an alert |
| states in etcd | 17 | 17 synced writes a second beside the map, with values from the logs on disks that a delete does not reach |
| **one gateway by hash; states copied through the controller's memory** | 17, or 33 with control down | states are lost if control and all gateways restart at once |

Only the last was built. The figures are arithmetic.

With control down nobody knows who is alive, so the first two gateways in a rule's order both run it. That fails towards repeating. All of them would
survive more losses, but would overload the nodes in the middle of an outage. A gateway that has never had a list runs every rule.

## What random faults found

`TestRandomFaults` requires each receiver's history to be exactly the true one, less repeats. The first design failed 22 of 60 seeds, each by paging again for an alert that had ended.

1. Gateways filled a new controller with their copies as if those were edits, and a new controller listed only the first gateway to arrive, which then ran every rule from its stale copies.
   Unchanged copies now give way to any later generation, and a new controller lists nobody for 5 s. That left 9 of 60.
2. A gateway that took a rule over repeated its firing alerts before it had run the rule. It now runs first. That left none.

## What rules cost engineers

Three nodes, control, two gateways and the client shared three cores of a busy machine, with 552,000 lines. One gateway took 50 searches a second for 6 s, alternately with no rules, and just after
1,000 new ones had all become due. Each rule had a substring filter and `distinct(message)` over every line. The rules made 40 to 50 runs a second, and every search was complete.

| | p50, three runs | p99 |
| --- | --- | --- |
| no rules | 4.2, 3.6, 3.0 ms | 8.1, 7.5, 4.5 ms |
| 1,000 due at once | 16.4, 14.3, 14.8 ms | 46.8, 42.5, 40.5 ms |

So rules can slow a search, though they turned none away. A gateway rests only for its own searches, and nodes do not know a rule's request from an engineer's. A lower class at the nodes is the next step.

## Smaller decisions

- **A partial answer fires nothing either.** `where n:>100` would be safe, but `where n:<5` and ratios are not. The rule's own alert pages instead, and missed ranges are made up.
- **The page's rules are a kind of setting apart from the file's.** In one section, applying last week's file would delete a team's rules. Names are per role, so "that name is taken" reveals nothing.
- **One alert to a webhook request.** With a rule as the group, a request about one resolved row would have the status "resolved" while other rows fire.
- **A preview runs the rule.** One query with `step` would be cheaper, but its ranges do not slide, and sums of steps are wrong for `distinct` and percentiles.
