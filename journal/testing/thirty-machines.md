# Thirty machines, traced

## The questions

One machine cannot give 30 nodes two cores and 3.6 million lines each, so [the trace](critical-path.md#what-only-more-machines-can-answer) left these open:

1. With the round trips overlapped, what is left of the calm p99 of 155 ms?
2. What sets the capacity, and does admission hold it, with a zone cut too?
3. Do the changes that the first run led to help on machines that really differ? Are a cut and a cold restart as brief as in the model?
4. What makes [the group that sets the limit](../searching/busy-groups.md) slow: its host, its seals and merges, or cold caches? How far have cheaper jobs and compressed replies moved the capacity?
5. Three pinned nodes now meet their goals. Do shared barriers, early merges and the cache's new policy carry machines that differ, and pay for each packet, to 500 jobs a second?
6. With merges that wait for idle time, and cheaper substrings, are all of 350 jobs a second complete through a zone's cut? One machine has too few cores to show the slowest of ten pairs.
7. Pieces of IDs now have an index, the kernels have AVX2 forms, and fewer lines are built. Do all the goals for thirty machines hold, so that 600 are worth running? Processors without AVX-512 can only be imitated here.

[Scale](thirty-machines.md#the-figures-of-the-last-run) has the method, and the latest run. Each run had fresh machines.

## The first run

This was before the last changes to matching, and before [replicas shared their searches](../searching/balance.md).

| phase | jobs/s | p50 ms | p99 ms | complete |
| --- | --- | --- | --- | --- |
| just after the bulk load | 50 | 31 | 124 | 100% |
| calm | 50 | 26 | 93 | 100% |
| calm | 500 | | | 40%, and 30% more without field lists |
| a zone cut off | 350 | | | 55%, and 23% more |

## The second run

| phase | jobs/s | p50 ms | p99 ms | complete | goal |
| --- | --- | --- | --- | --- | --- |
| just after a bulk load | 50 | 30 | 96 | 100% | met: within 3x of the calm p99 |
| calm | 50 | 28 | 83 | 100% | **missed**: 75 ms |
| calm | 200 | 34 | 135 | 100% | |
| calm | 300 | 76 | 959 | 99.97% | |
| calm | 500 | | | 66%; nearly all others were busy | **missed**: all, in 250 ms |
| a zone is cut off, from before the cut | 50 | 30 | 110 | 100% | met: 300 ms |
| a zone cut off | 200 | 58 | 985 | 99% | |
| a zone cut off | 350 | | | 69%; the others were busy | **missed**: all |

After every node lost power, all jobs were complete again from about 3 s after the nodes started. The cluster's count then equalled the 120,717,639 lines sent.
A sample of 538 answers, without substrings and expressions, was compared with the lines, and none was wrong.
Over all those lines, distinct traces by service took 1.8 s, a p99 by host 0.4 s, and the 20 slowest traces 0.2 s.

## What they showed

1. **The calm tail is work, and no longer hedges.** The slowest 1% spent 92 of 126 ms working in the first run, and 40 of 103 in the second. Substrings and expressions were the slowest kinds. On one machine the guess had been the wait for hedges.
2. **Capacity is the slowest group's.** In the first run the median machine used 1.2 cores while three were saturated. That looked like a failure to move load, but the three were one group.
   In the second, all used 1.1 to 1.7, and about 330 jobs a second were whole. A job costs these nodes about 3 ms, with TLS and a thirtieth of the page's lines. Rebuilding and rendering those lines is 23% of it.
3. **Jobs are refused while the median machine is 70% busy.** [One group at a time was full](../searching/busy-groups.md).
4. **One load machine could not take 350 pages a second,** which is about 150 MB/s. Its jobs waited seconds outside the gateways, and it moved 2,012 times between them. With the searchers on the gateways' machines that wait was 2 ms.
   Its tunnel is the likely limit. Replies are not compressed.
5. **`max(F) by trace_id | top 20` is partial after 9 s if no line has F.** With a real field it takes 0.2 s.

## The third and fourth runs

The third had [cheaper page lines](../searching/page-lines.md), compressed replies and the first changes to [costly queries](../storage/costly-queries.md). The fourth
also had [shared barriers](../searching/busy-groups.md), and [early merges and the cache's new policy](../searching/ordinary-job.md). The machines were fresh each time, so these runs cannot divide the gain between the code and luck.

| | third | fourth |
| --- | --- | --- |
| p99 ms at 50 jobs/s | 85 | 61 |
| complete at 420 | 100%, with a p99 of 301 ms | not run |
| complete at 500, twice | 83 and 78% | 100% |
| complete at 350, a zone cut off | 66% | 97% |
| cores that the median node used at 500 | 1.14 | 1.00 |
| cores that hosts took from each gateway then | 1.8 and 0.2 | 0.5 and 1.0 |

- The third had the worse hosts. One took most of a core from its node, which was rightly quarantined, so 29 nodes carried the high rates.
- In both, [one group at a time](../searching/busy-groups.md) set the limit. Its hosts and cold replicas made it slow, and no merge ended there in the third.
- With compression, one load machine took 500 pages a second, which waited 5 ms outside the gateways.
- After the fourth's cut, the median job fell from 300 ms to 50 over 20 s. We guessed at cold replicas, but those were about 12% of the CPU. The misses followed two costly substrings, while the cut had set off four times the usual merges.

## The fifth run

It had older processors, and its hosts took over 10% of a core from several nodes. Two builds took turns on the same machines and data, with a restart between them.
The trial build lets merges wait for idle time, and searches a vocabulary once for each substring.

| | trial | the fourth run's build | trial |
| --- | --- | --- | --- |
| p99 ms at 50 jobs/s | 89, soon after the load | 85 | 69 |
| complete at 500 | 67% | 76% | 71% |
| complete at 350, from a zone's cut on | 79% | 62% | 70% |

So the fourth run's machines were part of its success. The trial seems to help through a cut, and not at 500 a second. Only builds that take turns on one set can be compared.
The trial's changes were kept.

## The sixth run

[Scale](thirty-machines.md#the-figures-of-the-last-run) has it. It added [the index of pieces](../storage/pieces-of-ids.md) and [huge pages](../searching/huge-pages.md), and all its processors had AVX-512.
For the first time all of 350 jobs a second were complete through a cut, with the busiest machine at 1.6 cores. The calm figures were the fourth run's, although three hosts took 0.2 to 0.5 of a core.
The hosts were new again, so it cannot say what each change gained, and older processors remain an open question. It was enough to go on to [480 machines](large-fleet.md).

## Release 0.2.0, on one core

Every node does the same work in a smaller fleet, but a job waits for the slowest of fewer. These are single runs on 30 such one-core machines, with 3.6 million lines a shard.
Their answers were not compared with the lines.

| lines | phase | jobs/s | p50 ms | p99 ms | complete | ack p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| plain | calm | 50 | 33 | 87 | 100% | 17 |
| | the controller's zone cut off | 50 | 38 | 119 | 100% | 20 |
| | a zone without power | 50 | 41 | 136 | 100% | 22 |
| | after every node loses power | 50 | 34 | 138 | 100% | 15 |
| | 3 times the lines | 50 | 42 | 117 | 100% | 25 |
| | overload | 500 | | | 149 a second | 30 |
| | from 5 s after that | 50 | 31 | 81 | 100% | 14 |
| container | the first searches after loading | 50 | 100 | 2,000 | 97.5% | 79 |
| | calm, later | 50 | 90 | 450 | 100% | |

## The figures of the last run

There are two gateways.

| phase | jobs/s | s | p50 ms | p99 ms | complete | goal |
| --- | --- | --- | --- | --- | --- | --- |
| just after a bulk load | 50 | 20 | 27 | 86 | 100% | 3x the calm p99: met |
| calm | 50 | 40 | 25 | 62 | 100% | 75 ms: met |
| | 350 | 12 | 42 | 146 | 100% | |
| | 500 | 20, 15 | 60, 46 | 250.3, 181 | 100% | all, in 250 ms: met once, and **missed** once by a hair |
| a zone has just been cut off | 350 | 24 | 61 | 297 | 100% | all: met. 250 ms: **missed** |
| | 50 | 12 | 41 | 231 | 100% | |

The cluster's count equalled the 118,497,431 lines acknowledged. A sample of 1,055 answers was compared with the lines, and none was wrong.
Capacity is that of the slowest three machines. On [older processors](thirty-machines.md#the-fifth-run), an earlier build completed only 76% of 500 a second, and this one has not been tried.
