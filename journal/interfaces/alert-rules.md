# Alert rules that outlive their gateway

Gateways keep no state and have no connections to each other, and control may be down. Yet a firing alert must not flap when its gateway dies, and a pending one must still fire.

## Who runs a rule, and where its state is

| option | searches, for 1,000 runs a minute and 10 gateways | why not |
| --- | --- | --- |
| every gateway runs every rule | 167 a second | three times the 50 a second that a cluster is sized for, and ten copies of each webhook |
| one gateway by hash, which rebuilds the state by running past ranges | 17 | it cannot learn what the receivers were told, so a webhook misses the end of an alert |
| states in etcd | 17 | 17 synced writes a second beside the map, with values from the logs on disks that a delete does not reach |
| **one gateway by hash; states copied through the controller's memory** | 17, or 33 with control down | it needs [a copy on disk](alert-order-and-notices.md), for when control and all gateways restart at once |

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

The first guess was that nodes needed a lower class for rules. That alone gained little. Most of the cost came from running a minute's rules in a few seconds, and from processes that shared cores, which no node can rank.
The same test was repeated with 500,000 lines, for 8 s. Each entry is one run's p50/p99 in ms, on a busy machine:

| change | all on two cores | two cores for each node, and for the searching gateway | runs a second, in each |
| --- | --- | --- | --- |
| no rules | 3.4/5.9, 3.6/6.8, 3.0/8.6 | 2.3/4.1, 2.2/3.4, 1.7/2.7, 2.4/7.5, 2.7/7.2 | |
| as above | 12.0/39, 8.5/36, 10.3/40 | 2.4/10.7, 2.8/12.0 | 33 to 59; 130 |
| 1. requests are broad, so nodes put them last | 12.6/42 | 2.4/10.8, 2.3/8.9 | 60; 135 |
| 2. and gateways rest for each other's searches | 11.3/41 | | 54 |
| **3. and runs start at 1.25 times the rate that is needed** | 4.0/24, 3.7/16, 7.1/35 | 2.8/7.3 | 18 |
| not kept: 1, and one slot for a role | 8.9/31 | | 42 |
| not kept: 2, and the whole rest once searches wait 5% of the time | 10.1/40 | 2.5/10.0 | 38; 94 |

The last would also starve rules on any cluster that is in use. 1 and 2 stay for nodes that are full, which this test did not reach. Where members share cores, a search that meets a run still waits for it.

A later test had 200 new rules, which made 10 runs a second over 1.8 million container lines, beside 50 of the page's jobs a second. Each entry is p50/p99 in ms over 9 s, in alternating runs. Every job was complete.

| rules | two cores for each node, and for the gateway | all, and the client, on two cores |
| --- | --- | --- |
| none (the first just after a start) | 4.9/24, 5.0/12, 4.5/9.5 | 8.5/66, 6.0/18, 5.9/23 |
| a word, counted by service | 4.5/16, 3.9/7.5, 4.0/8.4 | 6.6/38, 6.4/25, 4.9/17 |
| a substring, and `distinct(message)` | 5.0/13, 4.3/11, 4.3/9.5 | 7.2/32, 7.4/33, 6.0/34 |

An unfinished pinned run before it had p99s of 7 and 8 with no rules, and of 12 to 16 with them. Nothing was changed.

## What real processes found

- **A rule with a subquery ended every gateway,** as soon as a shard was missing. The partial subquery's reply was written to a client, and a rule has none. The rule then passed to the next gateway.
  The tests' queries were fakes, so none met it. Beside the fix, a panic in a run now fails only that rule.
- **A gateway that was paused for 18 s paged when it woke,** with `AlertRuleFailing` and an alert that had ended. This was seen once. The one way to it that was found is a pause inside a tick, after the check for pauses. A tick now judges by one reading of the clock.

## Smaller decisions

- **A partial answer fires nothing either.** `where n:>100` would be safe, but `where n:<5` and ratios are not. The rule's own alert pages instead, and missed ranges are made up.
- **The page's rules are a kind of setting apart from the file's.** In one section, applying last week's file would delete a team's rules. Names are per role, so "that name is taken" reveals nothing.
- **A token with the scope `search` changes no rule.** Those were given to dashboards and scrapers as read-only, and an upgrade must not let them page people. A proxy's token can, since it acts for a named engineer.
- **Only administrators choose receivers.** A role that could would make gateways post to any address that they reach.
- **`every` is by default at most half of `over`.** With ranges that only touch, no run sees a line that was still on its way at the end of one.
- **One alert to a webhook request.** With a rule as the group, a request about one resolved row would have the status "resolved" while other rows fire.
- **A preview runs the rule.** One query with `step` would be cheaper, but its ranges do not slide, and sums of steps are wrong for `distinct` and percentiles.
