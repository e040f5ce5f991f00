# Members pull from given-up nodes, and only an operator ends a doubt

**Decision.** A node that `accept-loss` leaves out stays in the map as *given up*, until every member has pulled its whole log. A doubt makes
every answer partial, whatever its range, until `admin acknowledge`.

## The problem

At b2e3646 a given-up node deleted its files when it returned. If it had only been cut off, those held acknowledged lines: in
`TestWhatAGivenUpNodeHoldsIsKept`, 1,000 of 2,000 never came back. A doubt also covered only earlier timestamps, so a
lost line dated five hours ahead was missing from a complete answer. Tails ignored doubts.

## Options

All but the chosen ones were only reasoned about.

| for what the node holds | outcome |
| --- | --- |
| stop the cut side with leases | puts control and clocks on the write path |
| the node resends its log through the quorum write | a second writer, which sends the whole shard again |
| **members pull from it** | chosen: cursors already skip what is held, and serving a pull already stores the epoch, which stops the node confirming |

| for the doubt | outcome |
| --- | --- |
| cover a day ahead, for wrong zones | a guess. Senders can be a year out |
| end it once every given-up node has been copied | a returning node has not proven its disk, and may be empty or old |
| **cover every time, until an operator acknowledges** | chosen |

A tail's cursor has each shard's epoch of its latest loss, and a later one is a gap. The map keeps that epoch after the doubt has gone.

## What the checks found

The simulation's new weather failed 2 of its first 400 seeds. A first page was partial through a doubt, and the next went to a gateway
beyond the cut, which called it complete. A page's cursor now records a doubt as a gap.

Of 11,000 more seeds, one failed, through an older fault that the weather made reachable. With every shard left on one node, a new gateway
took that node's wrong clock for a majority. It now needs a second clock that agrees (`TestALoneSurvivorsClockIsNoMajority`).

The five planted bugs for these rules were found in 48 to 140 seeds, and the five for rollbacks in 3 to 1,315. The hardest is that control keeps no marks.

The model of given-up nodes has 2,183 states, and fails without any of three rules: the node keeps its files, it stores the epoch before it
lists, and every member copies it.
