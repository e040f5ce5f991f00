# Checking receipts with two models and the simulation

**Decision.** [Receipts](../ingest/retry-receipts.md) are checked in three places. One exhaustive model shows that tries agree on one plan, and a second shows what a plan does to each line. The simulation runs the real intake and writer under faults.

**Problem.** The design rested on a model of one shard and one change. It had no deletes, datasets, diverted receipts or surveys, and no gateway with old settings. The simulation made its own batches, so it ran none of the code for retries.

## The models

One model of everything was too large. Three replicas, three overlapping tries and one change already take 12 million states to reach the first repeat, if each replica remembers what it has copied from each peer.

| model, in `replica/model` | has | leaves out | rules that it needs |
| --- | --- | --- | --- |
| `receipts_test.go` | three replicas, a stand-in, the survey, one or two changes, stale and overlapping tries, a node that is dropped, returns or loses its disk | what is in a plan | 11 |
| `fates_test.go` | two lines, drops, routes, an alias, a removed dataset, a delete, made-up lines, stale and overlapping tries | replicas: a receipt is saved in one step | 9 |

Each rule is switched off in turn, and must then be missed. What a replica has copied is an option, which cuts the first model's states about fifteenfold when it is off.

**The hole is wider than the design said.** It was thought to need two retries that overlap. Tries in turn also repeat lines, in three more ways:

- The retry's receipt is diverted to a stand-in that the survey does not name.
- A gateway trusts a survey that missed the node, and does not ask.
- A stale gateway writes to the dropped node after the retry, so the old plan has the later arrival.

All four need a node that is dropped, or loses its disk, while it has a receipt that the first try failed to save. The test excuses exactly that, and finds no other repeat. The second model then lets one try miss a receipt, and finds repeats but no loss. It finds a loss as soon as a batch's ID does not cover every line's fate.

A first guess at the excuse was "the node has the only copy". That was too narrow: a peer can copy the receipt after it has answered no.

## The simulation

| option | outcome |
| --- | --- |
| Move the decision into a core without I/O | Not built. It would leave out the asking of replicas and the survey, where the hard cases are |
| **Run `intake.Service` and `ingest.Writer` as they are, on the fake network** | Chosen. Only a replica's answer had to move, from package `node` to `host` |

The judge watches each batch that reaches a node, and requires a line to keep one ID. That finds a repeat, or a line that is back from a delete or a removal, at once. Searches then look for each acknowledged line.

**The price is exact replay.** One event can wake several tries, whose timers then fire in any order. Seeding `crypto/rand`, sorting messages by their content and a nanosecond between deliveries leave 12 seeds in 100 with more than one history.

| run | result |
| --- | --- |
| 2,000 seeds, on [the prototype](../ingest/retry-receipts.md#what-the-prototype-got-wrong) | [A loss](../bugs/fixed/bug-made-up-lines-stay-deleted.md) in 2 seeds, and the hole in 1. Two more lacked a line of a precise request after a delete, and did not replay |
| 3,000 seeds, with the fix | No loss. The hole in 1 seed, although a node left with an unsaved receipt in 2,255 |
| 4,000 more | [Another loss](../bugs/fixed/bug-later-delete-stands-for-a-missing-one.md) in 2 seeds, and the hole in 1 |
| 16 planted bugs | All found: 11 within 5 seeds, and the last in 473 |

A seventeenth bug took a doubt for a no, and changed nothing. The request's time has run out by then, so its write fails anyway.

**Not covered:** two senders that share a key, a dataset's name that is used again, requests of several chunks, the expiry of receipts, restores, and the loss of two disks.
