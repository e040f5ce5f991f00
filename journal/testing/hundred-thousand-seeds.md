# A hundred thousand fresh seeds

**Decision.** Of the 14 failures, two were faults in the product that could give a complete answer without a saved line. Both are mended, and each has
a script in `replica/history_test.go` that fails without its mend. The other 12 stand, and the seeds and judges are unchanged. Their causes were only read from traces and the code.
The wrong answers and stranded shards on this page have [since been diagnosed and mended](../cluster/remembered-proofs.md), and some of the guesses below were wrong.

## The run

The [simulation](simulation.md) ran 100,000 seeds from 4,410,000,000 at d80ccf8, with 2.84 million faults and 5.2 million answers checked.

```sh
go test ./internal/testing/sim -run 'TestSeeds$' -first 4410030857 -seeds 1 -trace-events
```

| seed | what failed | cause |
| --- | --- | --- |
| 4410030857 | promise 1: a barrier passed without a saved batch | **product**: [two disks emptied during a swap](#two-disks-emptied-during-a-swap) |
| 4410017402 | promise 2: a shard that answered lacked a saved line | **product**: [a later mark hides the gateway's](#a-later-mark-hides-the-gateways) |
| 4410000584 | recovery: no write in a minute, after a restart beside a disk that stores nothing | probably the judge: [it waits on a shard that is not open](#waiting-on-a-shard-that-is-not-open). The growth stood at *searched* |
| 4410045969 | the same | the same. A second growth never left *forming* |
| 4410077164 | the same | the same. The growth never left *forming* |
| 4410091949 | the same | the same. The fence was set and lifted every 4 s |
| 4410095694 | the same | the same. The growth stood at *searched* |
| 4410004368 | not healthy a minute after the last fault | probably [late evidence](#late-evidence): n2 was rolled back and n3 emptied, both were proven, and then a gateway's marks made both old copies |
| 4410086175 | the same | probably late evidence: n3 was found to be an old copy 4 s after its rollback, when n2 had been emptied. Both stayed lost |
| 4410081880 | needed an operator, though one disk was hurt at a time | probably late evidence: n2 was emptied and rebuilt, n1 was emptied, and then a gateway's mark from before made n2 an old copy |
| 4410023346 | availability: partial, as no replica answered in time (split) | not diagnosed |
| 4410025783 | the same (split) | not diagnosed |
| 4410035382 | the same (storm) | not diagnosed |
| 4410087694 | availability: partial, as the replica could not reach another (storm) | not diagnosed |

The last four answers were rightly marked partial, but should have been complete.

## Two disks emptied during a swap

| time (s) | shard 1 of seed 4410030857 |
| --- | --- |
| 8.106 | the members are n3, n5 and n1. The learner, n2, has caught up |
| 8.118 | n3 and n5 save request 107. It is not sent to n1 |
| 8.200 | a swap begins: n3, n1 and n2, with n5 leaving |
| 8.2 to 9.7 | all four restart, n3 and n5 with empty disks. Both copies are gone |
| 9.777, 9.844 | n1, and then n2, are proven in epoch 6, while n3 and n5 report that they are lost |
| 9.861 | n1 passes a barrier with n2, with no refusal and no loss |

Losing the line is within the guarantees, since two disks lost it before the third had a copy. But the shard must then be missing
until `accept-loss`. Instead it answers, so **a client could get a wrong complete answer, with no rollback**. Here a probe met it first.

`mayRestOn` let a replica that is not lost rest its proof on any number of lost peers. With three replicas that is safe, because the
survivor has no proven peer for a barrier. A swap has four, and the two that never held the batch vouch for each other.

The mend: in a swap, no proof rests on two lost peers. The model had not explored two emptied disks beside restarts of the other two, and does not have this rule yet.

## A later mark hides the gateway's

In seed 4410017402, n2 and n3 saved request 9, and g1 kept n2's mark at position 3. Then n2 went back with its memory, n3 was out of
reach, and n2 refilled to position 6 from n4, which lacked the batch. So n2 had another batch at position 3, and would have seen the
difference. The count took g1's mark to n4. But n4 keeps one mark for each incarnation, the furthest, and its barrier showed n2 only position 6.

The answer was partial only because another shard was forming, so **it could have been complete and wrong**. It needs a rollback with
memory, and is close to two stated cases, but is neither: the guarantees say that the asked gateway's marks always count, and the
marked place held a different batch.

The mend: a barrier also shows a search's own marks when one is behind the mark kept. Keeping those for 10 s, as for a peer that has restarted, was only reasoned about:
under steady ingest nearly every search has such marks, so each barrier would carry up to 80 lists. They are kept only while the next read waits. What that adds to a barrier,
about one list for each waiting search, has not been timed. A node makes the two calls separately, so if another search's read comes between them, the marks go with that read's barrier.

## Waiting on a shard that is not open

All five seeds add shards and destroy a node, and the growth is unfinished when the last ordeal begins. `endure` picks any shard in the map,
and `expectWrites` waits for that one to save a batch. Every open shard went on saving to the end of the minute, so the one picked must
have been new, and no gateway writes to those yet. The trace does not name it.

The likely mend: pick among open shards. Why each growth stood still is not diagnosed. Probably it waits to hear from the destroyed node,
or for a survey from the failing disk. That may be a fault of its own, so look before changing the judge.

## Late evidence

In these three, a mark made a replica an old copy while another was lost, and the two waited for each other. The shard was missing, and no wrong answer
was reported. They resemble the [limits](../../internal/replication/PROTOCOL.md#limits) on evidence that comes late, but whether the judge or the replica is too strict is not diagnosed.
Start with 4410081880, where the accused disk had been emptied and rebuilt, not rolled back. The likely mend there is to excuse marks from before a rebuild.

## A second hundred thousand, after the mends

Another 100,000 seeds ran from 6,630,000,000 at 65345b0, with 2.8 million faults and 5.2 million answers checked. Eleven fail, and none is mended.
All but 6630080804 also fail at f8b9cbe, before the mends. Whether that one fails through a mend, or only through a changed history, is not known.

| seeds | what failed | what is known |
| --- | --- | --- |
| 6630015562, 6630043158 | **a complete answer lacks a saved line** | Both are in the rollback weather, and another gateway than the one asked had saved the line. In the second, both holders went back at once, and were found out again 90 ms after the question. They resemble an answer that comes before the evidence, but the judge does not excuse them, so they count as faults until somebody shows otherwise |
| 6630047184, 6630080164 | recovery, after a restart beside a disk that stores nothing | the same message as the five above |
| 6630004399, 6630044124, 6630080804 | recovery, as a shard leaves a full member and a dead one | not diagnosed |
| 6630010058, 6630025774 | not healthy a minute after the last fault | not diagnosed |
| 6630032889, 6630079816 | an answer was rightly marked partial, but should have been complete | not diagnosed |

Three of 8,000 further seeds on the same code fail in recovery likewise: 5520000364, 5520004104 and 5520005406.

## The latest two runs

The recovery and availability failures above are diagnosed in [stalls and partial answers](../cluster/stalls-and-partial-answers.md), and the runs between in [remembered proofs](../cluster/remembered-proofs.md).
Each run here had 2.8 million faults and 5.1 million answers checked. In neither did an answer lack a saved line of its range, or repeat one.

| run | seed | what failed | what is known |
| --- | --- | --- | --- |
| from 8,840,000,000 at 94b82dd | 8840024224 | a shard did not leave a full member and a dead one | **The set-up was wrong.** An earlier fault had left 16 KiB of ballast, in place of the 1 MiB that this one means to lay. A real node has 4 MiB. 7b8e7b2 mends that, and a second, model-made review found the test as strict as before |
| from 8,950,000,000 at 18cee9b | 8950090554 | a gateway took "now" to be two hours later, so a relative range was wrong | [**Mended since.**](../bugs/fixed/bug-one-clock-on-cloned-machines.md) Two faults had given all three nodes one machine's name, and then one node's clock was stepped. A gateway asks one node of each machine, so that node seems to have been a majority by itself. |
| | 8950040727 | every shard stayed missing after a storm | [**Mended since.**](../bugs/fixed/bug-learner-refutes-a-repair.md) n1 was emptied and rebuilt, and 0.1 s later n3 was rolled back. Both were then taken for old copies, and waited for each other |

## A later run, and the planted bugs

| run | result |
| --- | --- |
| 20,000 seeds from 63,170,108,000 | None fails, in 564,000 faults and 1.0 million answers. Every rare path is taken |
| The 85 planted bugs of release 0.2.0 | All found: half within 14 seeds, and the hardest in 7,942 |
