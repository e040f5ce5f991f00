# A retry from before receipts is stored twice after any change of rules, and undoes a delete

State: fixed

**Found by** [an independent check of the promises](../../testing/promise-check.md#a-retry-across-the-upgrade-from-033). Releases 0.4.0 to 0.6.0 have it.

**How it shows.** 0.3.3 saves a keyed request. The cluster is upgraded, and gets its first rule, which matches none of the request's lines. The retry is stored again, with any lines that a delete had taken. 0.3.3 promised to store it once across eight changes of rules.

**Cause.** A gateway took "there is no receipt" for "there was no first try", which is false for a request from before cluster version 6.
The rule need not match, since a cluster with any rules at all puts a secret and a hash of the lines' fates into its IDs. The fault model spoke only of a repeat, so the case had passed for a rare and harmless one.

**Fix.** The invariant is the one of [receipts](../../ingest/retry-receipts.md): all of a chunk's lines are written by one plan. Where there can be no receipt, the batches show the plan.
The upgrade to cluster version 9 records `former-intake`: the rules, aliases and roles, with the earlier ones that 0.3.3 listed. When `recall` finds no receipt, `unreceiptedPlan` divides the chunk by each of those, by no rules, and by rules that match nothing.
The last two need no record, so they also serve a cluster whose earlier rules 0.5.0 or 0.6.0 has forgotten. A division that is stored, has expired or is listed by a delete becomes the receipt, and the usual replay does the rest.

| the cluster has | the retry |
| --- | --- |
| a batch of some division, in the sender's present dataset | follows it |
| one in the sender's earlier dataset, whose ID covers its tenant, token or stream, or which 0.3.3 marked with its alias or role | follows it |
| one there that may be another sender's, and no line of it is deleted | is stored anew. To follow it [once lost lines](bug-first-batch-hides-other-sender.md) |
| such a one with a deleted line | gets 400 |
| no known division, but a delete lists an ID with the chunk's first 14 bytes, which no fate affects | gets 400 |
| a shard out of reach that could tell | gets 503 |

**Cost.** A cluster that began at version 9 has no record, and asks nothing. Nor does any other, 7 days after its upgrade. Until then, new lines cost one comparison each, against the upgrade's survey.
Only a chunk that is older than the upgrade, and has no receipt, pays: a run of each recorded list, and a round trip for each distinct division, usually two or three. It also needs those batches' homes, and the archive if its lines are cold.
A cluster that began at 0.4.0 or later may pay that too, since nothing shows that it never ran 0.3.3.
But a change that such a release recorded shows that receipts had begun. The 7 days then run from the last of those, or from a later restore, so most such clusters ask nothing.

**An independent test** used the real 0.3.3 and 0.6.0. Retries were stored once after a restore of a backup from 0.3.3, with rules and without, and of one from after the upgrade. The 400 still came once the delete was folded.
`ship` cannot get that 400, since it names a stream. `admin settings` does not show the record, and applying its output changes nothing.

Six nodes in three zones then took keyed backlogs of 500 lines a request, with one rule and one delete. These are wall times on busy cores, from one cluster of each kind.

| a request | began at version 9 | just upgraded from 0.6.0 |
| --- | --- | --- |
| CPU of the nodes and the gateway, in three runs of 100 | 2.9 to 5.0 ms | 5.4 to 7.4 ms |
| beside a dead node | 3.7 ms | 5.1 ms |
| beside a dead zone | 3.7 ms | 7.6 ms |
| among cold lines | 4.4 ms | 8.4 ms |
| the same, with the archive away | 3.1 ms | held |
| beside a shard that has lost two replicas | saved, since its lines were newer than the last change | held |

So the search is now narrower. Besides the earlier end, the survey of that last change rules out later lines. A cluster that never had rules or a second dataset asks nothing until it gets some, and then only for the division by none.
Such a cluster, just upgraded from 0.6.0, took 3.6 to 4.1 ms of CPU a request, and saved the cold backlog in 3.7 ms with the archive away.

The last row stays held, and we first blamed this fix for it. But every upgrade counts as a change, so an older line needs the shards that may have its *receipt*.
The fault tool's round (seed 536828757, `pair/away`, `--upgrade-from` 0.6.0) kills a zone and a node within seconds of the upgrade, while some lines still come late.
It had 545 writes refused before this fix, 544 with it, and 532 with the narrower search, in one run each. [The guarantees](../../../docs/guarantees.md) allow that, and the tool's judge does not.

**Options.**

| option | drawback |
| --- | --- |
| Give IDs no secret where no rule matches | It changes the IDs of every cluster that has rules, so their retries would repeat. It also helps no request that a rule alters |
| Refuse changes for 7 days after the upgrade | An operator could not add a mask, and clusters that have upgraded gain nothing |
| Write receipts for the stored batches at the upgrade | A receipt is named by a hash of the request's bytes, which no batch has |
| Bring back [the old search](../../replaced/first-tries.md) | 4,100 lines, and its loss. It had to follow every change. The record is written once, and receipts cover the rest |
| Look for the batches of every old chunk, for good | Each backlog would wait for more shards, and [for the archive](bug-backlog-waits-for-cold-lines.md) |
| 503 in place of 400 | No evidence will come, so a shipper would be held for a week, and then undo the delete. A refusal [was once withdrawn](bug-old-batch-does-not-show-its-sender.md) for meeting true retries. This one needs a delete of the request's own lines too |

**A wrong turn.** The first version did not ask for the present division, since the retry makes those batches anyway. But a retry that is not known as one renews them with the present masks, and would have unmasked lines.

**What is left** has [its own entry](../undecidable/bug-first-try-under-forgotten-rules.md).

**Test.** `unreceipted_test.go` in `write/intake`, and `TestARetryFromBeforeReceiptsIsStoredOnceAcrossChanges` in `testing/upgrade`, which runs the real 0.3.3 and 0.6.0.
The fault tool's round (seed 750436966, `settings/cut-site`, `--upgrade-from` 0.3.3), on six nodes, broke three rules before the fix and none after it.
