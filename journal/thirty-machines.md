# Thirty machines, traced

## The questions

One machine cannot give 30 nodes two cores and 3.6 million lines each, so [the trace](critical-path.md#what-only-more-machines-can-answer) left these open:

1. With the round trips overlapped, what is left of the calm p99 of 155 ms?
2. What sets the capacity, and does admission hold it, with a zone cut too?
3. Do the changes that the first run led to help on machines that really differ? Are a cut and a cold restart as brief as in the model?
4. What makes [the group that sets the limit](busy-groups.md) slow: its host, its seals and merges, or cold caches? How far have cheaper jobs and compressed replies moved the capacity?
5. Three pinned nodes now meet their goals. Do shared barriers, early merges and the cache's new policy carry machines that differ, and pay for each packet, to 500 jobs a second?

[Scale](../docs/scale.md#thirty-machines) has the method, and the second run. Each run had fresh machines.

## The first run

This was before the last changes to matching, and before [replicas shared their searches](balance.md).

| phase | jobs/s | p50 ms | p99 ms | complete |
| --- | --- | --- | --- | --- |
| just after the bulk load | 50 | 31 | 124 | 100% |
| calm | 50 | 26 | 93 | 100% |
| calm | 500 | | | 40%, and 30% more without field lists |
| a zone cut off | 350 | | | 55%, and 23% more |

## What they showed

1. **The calm tail is work, and no longer hedges.** The slowest 1% spent 92 of 126 ms working in the first run, and 40 of 103 in the second. Substrings and expressions were the slowest kinds. On one machine the guess had been the wait for hedges.
2. **Capacity is the slowest group's.** In the first run the median machine used 1.2 cores while three were saturated. That looked like a failure to move load, but the three were one group.
   In the second, all used 1.1 to 1.7, and about 330 jobs a second were whole. A job costs these nodes about 3 ms, with TLS and a thirtieth of the page's lines. Rebuilding and rendering those lines is 23% of it.
3. **Jobs are refused while the median machine is 70% busy.** [One group at a time was full](busy-groups.md).
4. **One load machine could not take 350 pages a second,** which is about 150 MB/s. Its jobs waited seconds outside the gateways, and it moved 2,012 times between them. With the searchers on the gateways' machines that wait was 2 ms.
   Its tunnel is the likely limit. Replies are not compressed.
5. **`max(F) by trace_id | top 20` is partial after 9 s if no line has F.** With a real field it takes 0.2 s.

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
