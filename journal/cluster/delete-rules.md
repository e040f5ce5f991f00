# A delete keeps its query

**Decision.** Beside [its list of IDs](deleting.md), a delete's record has a rule: the query, encrypted, with its range and the time of the delete.
No line shows that matches a rule and arrived before it. [The manual](../../docs/deleting.md) has the promises.

## The problem

A list has only what one search saw. Five bugs were open for that one reason: the line was [lost](../bugs/fixed/bug-lost-line-escapes-a-delete.md), [on a shelf](../bugs/fixed/bug-disk-put-back-after-a-loss.md),
[unconfirmed](../bugs/fixed/bug-unconfirmed-line-outlives-a-delete.md), or [expired](../bugs/fixed/bug-differing-backup-brings-back-a-secret.md), or was [wrongly taken for expired](../bugs/fixed/bug-renewed-lines-are-left-out.md).
For expired lines, a *lineage* in the map guessed which batches of which cluster's backups a delete had been unable to search, and left those out whole.
It took about 800 lines and a flag. Each of its fixes moved the error between losing a line and bringing back a secret.

Two histories that differ only in the query need different restores, so the query has to be stored. We had refused that, since a disk would then give the secret away.
But the secret that came back could be read with any search token. Now it takes a disk and the credentials, and `--forget-query` is there for whom that is too little.

## Options

Only the last of each group was built. The others were reasoned about.

| question | option | why not |
| --- | --- | --- |
| what is stored | the rule alone | a keyed retry arrives later than the rule, and every search would run every query |
| | a rule with no bound on arrival | a corrected import would be acknowledged and erased |
| | **the list and a bounded rule** | |
| the key | the members' private key | `renew` replaces it |
| | a random one in the cluster's state | it would lie on the same disks, and be lost just when a backup is needed |
| | **derived from the token key, in a file that can hold several** | |
| no credentials | refuse, or forget the query | the default would be unsafe on the clusters where people try it |
| | **a fixed key, and a hint that says so** | |
| an erased line | hide every blank line in the scope | `{}` is a line too, and a restore moves a batch out of the scope |
| | a magic message | a sender can send any bytes |
| | **a field named `time`, which ingest never stores** | |
| field names | tell the operator only | the secret stays |
| | match every term | a delete of `user` takes each line with a `user_id`, for good |
| | **match all but plain words, and hint at those** | |

## What was not obvious

- **The rule is not the query as typed.** The gateway rewrites `level:warning` before a search, and the parser guesses at pasted text. The rule stores what the nodes were sent, spelled out in full.
  `TestAStoredRuleKeepsItsMeaning` fails if a later change gives such a spelling other lines.
- **Clocks.** A gateway whose clock is behind the delete's would date a new line before it. So the map has each rule's bound, and no gateway gives an earlier arrival.
- **A restore renews arrivals,** which would take a line out of its rule. So the gateway erases a batch first, and a restore without the key is refused.
- **A rule from another cluster's backup** can match this cluster's own lines, which a list never could. The nodes now count what a record would remove, by hiding it in a snapshot.
- **Old rules must not run again at each start.** The log stores, with its manifest, the position up to which each is done. Copied segments and pulled batches get later positions, so nothing has to take that back.
- **The nodes look in the names.** At first the gateway listed the range's names, and searched for those that matched. A shard lists 10,000, so among 24,000 names a dry run said 0 lines where
  the rule took 3,000, and `--forget-query` deleted none. The plan now has an operator for it, `OrInName`, which the count, the list and the rule share. The listing serves only the hints.
- **Replicas can disagree** about an unlisted line, if one has the copy from before the delete and another a retry from after it. They converge on the later arrival, and the line is kept.

## Evidence

Three tests compare with a plain filter. `TestNoLineShowsThatArrivedBeforeItsDelete` drives one store through late batches, copied segments, crashes and erasure.
`TestDeletesLossesExpiryAndRestoresInAnyOrder` shuffles those on real processes, with a rebuilt cluster among them. The simulation's `-delete` leaves lines out of half its lists.

On three nodes with 3 million lines, one run each, on a machine so busy that a factor of two means little. Each cell has the list alone (76fe31c), and then the rule too (da2b4cc). A calm count took 0.04 s.

| query | the command | the first count after it | erased in |
| --- | --- | --- | --- |
| `hunter2`, 3,000 lines | 1.0 s, 0.5 s | 0.16 s, 0.11 s | 8 s, 10 s |
| `*nter3*`, none | 0.15 s, 0.9 s | 0.03 s, 0.18 s | 0.1 s, 0.5 s |
| `* \| logfmt \| where user:=u77`, 300 | 0.7 s, 1.6 s | 0.12 s, 0.58 s | 8 s, 13 s |

The first search pays for the rule once, and a delete that finds nothing is now committed. After a restart the first count took 0.04 s and 0.14 s, and a backup 0.9 s and 1.2 s.

Many rules over one range add up. These are 200 deletes of one word each, a second apart, over the same 300,000 lines, again at 76fe31c and with rules, on a busy machine.

| | list alone | with rules |
| --- | --- | --- |
| the first overview after them | 0.03 s | 0.03 s |
| erased, after the last, in two runs | 6 s, 7 s | 30 s, 37 s |
| every node's restart, until a complete answer | 0.2 s | 0.3 s |
| a restore of two backups, from before and after them | 203 s | 243 s |

Either restore spends about 200 s on committing the deletes one at a time. The rest is each line being tested against each rule, at the gateway and on each replica. No batch is yet passed over for lacking a rule's words.

## What remains

A delete that has no query covers only its list, and a restore says to repeat it. A line that a restore renewed in a cluster that did not yet know of the delete is outside the rule, as a line that is sent anew is.
The restore that brings the delete then says to repeat it.

A rule also takes the lines of another cluster's backup that arrived there before it. A predecessor's secret and a stranger's line leave the same evidence, and the backup still has the line.
