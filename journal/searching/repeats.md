# What a repeated question costs a node

**Decisions.** Each way of counting a query remembers its own rows. A search narrows from any earlier query with a word. No answer is cached, and searches are still dealt to replicas in turn.

**A repeated chart costs 35 to 41% less, and the outage mix 3 to 5% less. The goal of 1,000 questions a second is missed, and no cache can reach it:** questions that are new take about two thirds of the mix's search.

## The problem

With a zone down, [477 machines](../testing/where-the-time-goes.md#what-stands-in-the-way-now) completed 406 questions a second of the outage mix, and 395 of the plain one. We suspected that repeats missed what a node remembers. Mostly they do not.

## Where the CPU goes

Three nodes of two cores of an AMD EPYC had 3.6M container lines a shard, live ingest and 1% of stalls. One was killed, and the others were asked 300 questions a second for a minute.
Figures are the µs of a shard's search, from the answers' `node_cpu_ms`, before this entry's changes. Other programs shared the cores. A question is repeated if its filter has been asked before, at whichever replica.

| question | share | mean | median | part of the mean question | the floor |
| --- | --- | --- | --- | --- | --- |
| a new page of the plain mix | 20% | 1,665 | 1,202 | 331 | |
| the first step of a narrowing | 5% | 1,961 | 1,477 | 97 | |
| a later step | 13% | 1,409 | 1,162 | 186 | |
| a new alert, chart or dashboard's page | 2% | 1,100 to 2,100 | 700 to 1,500 | 31 | |
| **all that are new** | **40%** | | | **645** | |
| a repeated page of the plain mix | 13% | 861 | 550 | 115 | 150 |
| a repeated step of a narrowing, mostly a common word | 1% | 1,900 | 1,400 | 25 | 150 |
| a dashboard's page | 12% | 596 | 428 | 73 | 150 |
| a chart | 10% | 708 | 284 | 69 | 70 |
| an alert's count | 10% | 305 | 181 | 32 | 60 |
| a link, or a sender's own line | 13% | 340 | 300 | 44 | 120 |
| **all that are repeated** | **60%** | | | **358** | **70** |

The floors are estimates: the request, the newest lines, one edge of the range, and the reply.

- **A repeat already costs a third of a new question.**
- **The plain mix repeats too:** 42% of its jobs did, on a cluster beside this one. Its mean job took 1,189 µs, against the outage mix's 1,003 to 1,041. So the outage mix can be only about 15% cheaper, which one short run of the fleet may not show.
- **With every repeat at its floor,** a question would take 715 µs, which is 1.4 times the capacity at best. The goal needs 2.5 times, so new questions and packets must become cheaper.

`BenchmarkShard -shard-outage` prints such a table. In its profile, repeats took about 310 µs of a mean question of 750.

| part of a repeat | µs | why |
| --- | --- | --- |
| tallies of histograms | 60 | The ways to count one query displaced each other. It is now about 35 |
| matching in segments | 45 | Mostly new ones, after a seal or a merge. Rows have other numbers there, so nothing carries over |
| values | 35 | The same, and differences that were worked out again each time |
| dividing matches by the range | 30 | Ranges of three lengths cut different segments, and wrong clocks put rows of every segment outside |
| the memory table's new rows | 30 | 54 µs each time, of which a quarter is the filters that all searches share |
| lines | 25 | |
| the request, its snapshot, visits to a dozen tables, and the reply | 85 | No function has 1% of the mix |

With one batch in 20 diverted, the mix cost 16% more and a link 43% more, in another run. Lines that are counted apart are read for each of a page's counts.

## What each change gained

`BenchmarkShard` with `-shard-spread 30 -shard-receipts -shard-live`, 170 MiB of cache and 64 for repeats, as a shard has with a zone down. The builds ran at once on the same cores, where equal ones differ by about 2%.

| change, alone | the class | the mix |
| --- | --- | --- |
| Each tally keeps its own rows, and a table has up to six memories of values. A count with no steps or field reads no row | a repeated chart: 710 to 445 µs | 5% |
| A narrowing starts from any query with a word. It needed two words or a phrase | a later step: 989 to 909 | 1% |
| A sealed table's values are remembered anew after any difference | a dashboard's page: 512 to 486 | 1% |

A plan had one copy of rows for all the tallies of a table. So whenever a range had moved, the first count to come dropped the others' tallies. A broad query's chart then counted a million rows again.

Together, on fresh seeds, before and after, in CPU-ms. Both builds gave the same digest of all counts in every pair.

| | mean | p99 |
| --- | --- | --- |
| the outage mix, `container` | 0.704, 0.680; 0.780, 0.740; 0.684, 0.652 | 6.1, 5.7; 6.7, 6.2; 6.1, 5.5 |
| the outage mix, `mixed` | 1.32, 1.35; 1.52, 1.46 | 13.8, 14.0; 16.8, 15.9 |
| the plain mix, `container` | 0.857, 0.822; 0.826, 0.792; 0.844, 0.857 | 6.8, 6.4; 6.7, 6.3; 6.4, 6.5 |

**On real nodes only the charts' gain showed:** 708 to 575 µs, in one pair of clusters. The whole mix took 1,003 µs before and 1,041 after, and new questions, which the changes hardly touch, differed by as much. None of 2,569 checked answers was wrong.

The price is about 10 MiB more in use, within the plans' old bounds. A plan keeps the rows of other ways only while it has under 8 MiB and room to spare, since its matches are worth more.

## Right answers

Each remembered count names the rows that it is of, and serves only those or their difference from the present ones. `TestAKeptPlanAnswersAsANewOne` compares a kept plan with a new one, through appends, seals, merges, deletes and retention.
We planted six bugs in a working copy, and it caught each within 12 batches: a tally, a count of streams or a memory of values taken for other rows, rows that had gone left in, a memory that lacks a field, and a narrowing that misses new lines.

## Not kept

| idea | result |
| --- | --- |
| Searches with the same first term keep to one replica, unless they are over one in 128 ([patch](../rivals/topics.patch)) | In the benchmark, a shard that two replicas divide took 12% less by a hash. With a zone down a third of the shards are divided, so we expected 4%. Two pairs of real clusters gave 2% and nothing. Popular queries must still take turns, or one replica gets 58% of the work |
| 1,024 MiB for repeated plans, in place of 64 | nothing |
| Keeping new plans six or thirty times as long | under 2%, which a larger heap took back. A new plan has 28 KB on average and 10 at the median, so 24 MiB last about 3 s at 400 questions a second. People narrow more slowly than the mix does. Dropping the largest first would keep 70% of plans five times as long, and was not built |
| A memory table reads the codes of up to 2,048 new rows, in place of 64, before it searches a column | nothing |
| Remembering the sum of all sealed tables for one exact range | not built. We estimate 3%, since it helps only links and the busiest panels, which are already the cheapest |
| Carrying matches across a merge | not built. It needs each row's new number, for at most 5% |
| Sending equal questions to one gateway | [not built](equal-calls.md). By estimate it spares a fifth of the fan-outs, but those have under a tenth of the search |

Admission prices a repeat at the mean of its kind, like a new question. That is right on the whole, but refusing a repeat frees less than admission expects.

## An independent test

Three broad queries were asked as pages, charts and counts over 5, 15 and 30 minutes, and narrowed by words in three scripts, phrases, negations, alternatives and datasets.
Between the questions came writes, seals at 5,000 lines, 16 deletes and another dataset's retention. All 2,556 answers equalled a model's. Roles were not tried.
The lines had 255 hosts, and a field that one of them lacked. A segment has at most 32,768 streams, so their codes never reach the bound of two bytes.
