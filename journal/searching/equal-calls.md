# Asking once for equal searches

**Decision.** Equal searches at one gateway share an answer, if the later ones arrive before the first has asked a shard or read a clock. On the outage mix past capacity, that spared 6 to 8% of the fan-outs.

## The problem

In an outage many people open one link, and many screens refresh one dashboard. Each asks every shard. An answer must have every line that was saved before its request was sent, so no finished or running answer can be reused.

## The options

| option | outcome |
| --- | --- |
| join a running search, or cache answers | Wrong. Planted in the simulation, a late join lost a saved line in three of ten seeds |
| share the fan-out, and merge for each caller | Not built. The merge's credit and cut-off belong to one reader |
| **share the reply's bytes** | One place serves five endpoints, and knows nothing of what they ask |
| forward equal searches to one gateway, by a hash | Not built. It would let eight gateways share as one does, but each would have to act for the others' callers |
| always wait for an equal search that is running | Not kept: by arithmetic it doubles a calm link's time. A search now waits only while the slowest shard has 20 ms of backlog |

Searches are equal if they have the same endpoint, parameters, datasets and rights, and were given the very same map. That last covers the settings and the deletes without naming them.
A range such as "the last 30 minutes" closes the door when the clock is read, since the follower's "now" would be later.

## What each search keeps

- **Its deadline and cancellation.** If the leader is refused, its followers go on by themselves. A partial answer is shared too, and its leader's deadline can be earlier by the time that it waited for them.
- **Its turn.** A leader waits in its own caller's queue. Another caller leaves after an eighth of its time, so a flood cannot hold it.
- **Its client's pace.** The leader's reply is recorded whole before anybody is sent it. The price is that a shared overview's lines do not come ahead of its histogram.
- **Its audit entry,** and a turn for the processor to send its copy. One admission leads to at most 65 answers.

## What a second reader changed

Each was found by reading, and shown on a fake clock.

| at first | what went wrong | now |
| --- | --- | --- |
| a leader's hang-up cancelled its fan-out | The followers began again with what was left. A search of 1.2 s in a `timeout` of 2 s came back partial and empty | The work ends when the last call has gone. The leader is sent nothing, since a loss of rights ends its context too |
| another caller could leave only before the door closed | A relative range closes it before admission, so that caller sat out the leader's whole wait in a flooder's queue | It can leave until a shard has been asked |
| followers learned that an export is not shared at its first write, and then boarded again | An export of a rare word writes late, so the followers lost that time, one after another | They are let go before the export's admission, and each asks for itself |

## Measured

36 nodes on three cores, with 30,000 container lines a shard, live ingest, and 100 questions a second of the outage mix at one gateway, for 12 s at a time. The earlier gateway also lacks the day's changes to admission.

| | first turn | second |
| --- | --- | --- |
| before: complete; without field lists | 68%; 12% | 81%; 13% |
| now | 73%; 0 | 90%; 0 |
| searches that were sent another's answer, of about 1,300 | 99 | 72 |

None of 18,748 answers was wrong, among them those of a sender that asks for its own line. The study had 17% for one gateway with 2,000 questions a second. A gateway of the fleet gets 125, so expect what was measured here.
