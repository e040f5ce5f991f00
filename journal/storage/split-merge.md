# A merge takes groups and streams as they are, and a check reads whole columns

**Decision.** The builder holds each value in a *split form*: its pattern's number and its variable words. A seal gets that from one scan, and a
merge straight from the groups. Fields that are by stream in every input are merged by stream. A new segment is still spelled out in full and
compared with its source, but a block at a time. The format, the sizes of segments and the moments of merges are unchanged.

## The problem

In a bulk load of plain lines, merging took 28% of a node's CPU, sealing 25%, reading back 20%, appending 9% and the log 6%.
A merge spelled every value with the code that a search uses for one line, scanned it to find the pattern that it had just been spelled from,
and scanned it again for its words. The check sorted rows by rank, 32,768 at a time, and went over all rows for each of a container line's 23 fields.

## The result

`BenchmarkWrite`, in CPU-ns a line, on a busy 32-core AMD EPYC. The same work varied there by 40% from one minute to the next, so the builds
ran **at once on one core**. The columns are 2a3f714; the split form, streams and block reading (e65aac60); and about edd3f8d4, which adds masks, reused memory and the appending of codes.

| | plain | container | real |
| --- | --- | --- | --- |
| append | 318, 311, 308 | 934, 910, 767 | 306, 292, 301 |
| seal | 805, 880, 773 | 1549, 1480, 1565 | 1695, 2040, 1699 |
| its check | 414, 198, 186 | 600, 272, 266 | 422, 208, 203 |
| merge | 1010, 708, 623 | 1791, 1131, 1100 | 1524, 1185, 1135 |
| its check | 318, 123, 108 | 550, 208, 180 | 444, 185, 180 |
| **all** | **2865, 2220, 1998** | **5424, 4001, 3878** | **4391, 3910, 3518** |

Tighter inner loops then took 6 to 10% more from a seal, and up to 5% from a merge. The index's keys for phrases (58bf7c3a, 091ee2c3) came in between.
They took back all of the gain on real lines. In one load each, untidy lines cost the nodes 10% more than at e820556, wide ones 5% and long ones 22%.
Real lines here are only 42,000 samples.

A load of 7.2M plain lines into 3 nodes and 3 shards, with everything on 8 cores, in three alternating runs:

| | load, s | until merges end, s | nodes' CPU-s | gateway's |
| --- | --- | --- | --- | --- |
| 697ce89 | 7.3, 6.7, 7.4 | 8.7, 7.4, 8.8 | 29, 26, 30 | 19, 17, 19 |
| e820556 | 10.6, 10.5, 10.6 | 17.1, 17.0, 17.1 | 79, 78, 77 | 11, 11, 12 |
| 2645fc27 | 10.3, 10.7, 10.0 | 13.2, 13.6, 13.7 | 61, 64, 61 | 13, 13, 13 |

So the load takes 1.35 to 1.6 times as long as at the baseline, and **the goal of 1.3 is missed**. The merges after it take half as long.
On all 32 cores, beside other work, it was 1.1 to 2.1 times. The gateway's rise did not show when two builds ran at once.

`tools/bench --targets costs` gave these ratios to VictoriaLogs' CPU, in one run each on three cores, and so to within a third.

| | before | after | goal |
| --- | --- | --- | --- |
| plain | 1.19 | 0.93 | 1 |
| container | 0.55 | 0.55 | 0.7 |
| real | 2.4 | 2.3 | 1.2 |

The first two "before" figures are far below the 1.9 and 1.2 of earlier runs, so they do not show those goals to be met. With both builds at once,
three copies and the gateway took 14 to 19% less on plain lines, and 11 to 22% less on container lines.

Ingest did not become dearer between 76fe31c and e820556. Loading at once, they took 10.8 and 10.7, 16.4 and 16.2, and 16.5 and 15.5 CPU-seconds.

## Why the check still spells every line

A hash of patterns and words would spare the spelling, about 60 ns a line. But then the splitter would make both sides of the comparison,
and a fault in it would lose text unseen. The check reads blocks with other code than a search does, and `TestReadingATableWholeEqualsReadingItsRows` holds the two equal.

## Wrong guesses, and what lost

- We expected the split form to speed up seals, which no longer scan a value twice. It slowed them at first: a fifth of plain lines and a third of real ones
  make no group in one table, and had to be joined again. A seal now takes those from the table.
- Appending a container line's codes took 10 ns a field. We put that down to the 23 columns ending at one offset in their pages, and so in one set of the cache.
  Gathering a batch's codes first saved a sixth of the append.
- Guessing each field's name from the one before saved only 0 to 5% of encoding a payload.
- A process keeps up to 48 MiB of a build's lists for the next one. That and splitting by masks were not measured apart.

These were only reasoned about.

| Idea | Why not |
| --- | --- |
| Copying a slot's numbers without spelling them | about 110 ns a line, or 4% of a node's ingest, for a second way to write a group. The filter of IDs needs their text anyway |
| Smaller groups in a seal | the median ungrouped line shares its pattern with 5 to 10. Every search would read several times the patterns |
| Keeping a bulk load as payloads, and building it once | it could save a third, but only while nobody searches, and a fleet is searched most after an outage |
| Waiting for more small writes before each sync | see below |
| Sealing two of a store's tables at once | with cores to spare, a load waits for each store's one seal, so this is the next step for its time. It saves no CPU, and a node of two cores gains nothing |

## Small senders

With 2,000 of them, and 17,000 container lines a second in all, each of three nodes takes 0.47 of a core. The log is a quarter of that, appending 23%, sealing 12%,
the runtime's monitor 12%, and reading and replying 19%. About half goes with the number of commits. Those took 1 to 5 ms each, so to halve their number would double every sender's wait. Nothing here changed that cost measurably.

## What is left

In the last profile of plain lines no function of ours had over 3%, and the kernel had a fifth. A copy costs about 2.8 µs, against [a roofline](ingest-cpu.md#the-roofline) of 0.9 for one build.
On real, untidy and long lines, most of a build is the index of the text, which a merge still makes afresh. Merging postings is the next large step for those.
