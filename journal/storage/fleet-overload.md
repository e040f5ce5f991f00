# Nodes report their queues

**Decision.** Each reply carries its node's backlog. That one signal shrinks the gateways' windows, steers shards between replicas, and withholds
hedges that cannot help. Within a class, a node runs the earliest request to its end. [Overload](../../docs/overload.md#a-node) describes the result.

## The problem

On [600 one-core machines](../testing/one-core-fleet.md), no job was complete at 200 a second, half were with a zone cut, and the fleet stayed partial while no machine looked full.
We suspected admission, hedges and time sharing. Reading the code against the samples gave two plainer causes first.

1. **The machines were full, but half of that was sleep.** See [the yield](yield.md).
2. **Counts were thrown away for waiting.** A count that came before a scan was put off after 250 ms of wall time, which included giving way to other searches.
   It then began again in a later round. So a queue made more work. Now only its own work counts, until half of the budget has gone. A scan's slices had the same flaw.

Neither was measured alone on a cluster. For the rest we built a model, `internal/read/serve/fleet_model_test.go`, which joins the real admission,
scatter and node queue. It has neither of those flaws, and it did not collapse: cheap searches passed. But it showed a third.

3. **Running time hides the overload of a node that runs cheap searches first.** Most searches stayed quick, so windows stayed wide. The costly ones starved, looked stuck,
   and were raced on both other replicas. At 3 times the capacity, 38% of the work went to complete answers.

## The options

These are single runs of the model with one seed, on 120 nodes and 9 gateways, at 3 times what the slowest group serves. They were switches in a working copy, and only the
last was committed (cc38dee). *Work* is the cost of the complete searches, as a share of that capacity. The cut is of one zone at half of the capacity.

| | complete, of capacity | partial, of admitted | work | 3 nodes: work | cut: p99 ms, partial |
| --- | --- | --- | --- | --- | --- |
| before | 110% | 26% | 38% | 54% | 1,384, 10 |
| backlog as the longest wait so far | 98% | 5% | 68% | 78% | 1,243, 6 |
| the same, with no steering, and one slow group ignored | 102% | 22% | 40% | 84% | 1,025, 8 |
| backlog as work to come, long searches included, and a least window of 1 | 96% | 9% | 56% | 100% | 561, 0 |
| **work to come, without long searches, and a least window of 2** | 98% | 10% | 54% | 96% | 525, 0 |

- **The longest wait lags.** A node looked busy for a second after its queue had gone, so shards swung between replicas, and 3 nodes idled. Work to come is the work that
  each waiting search has had, since costs have a long tail. It falls as soon as the queue does.
- **Counting long searches got short ones refused:** 67 of 1,233, beside long ones that took 55% of the time. Without them none was.
- **A longer hold in congestion** cut the partial answers by a quarter. We left it out, since one costly search on a node with many shards could then get its caller's others refused. That was only reasoned.
- **The order within a class gained less than we expected:** 72% of work against 66% at 1.2 times the capacity, and 65% against 68% at 3 times. It lost where one group is
  10 times slower: as many were complete, but their median was 750 ms against 330. It stays because waiting searches send no reports of progress, which cost packets.
  Arrival order is nearly the same on all nodes, so requests carry no start time. Classes that double, in place of growing fourfold, changed nothing.
- **The partial answers that remain** come from the slowest group, which admission ignores on purpose. The goal is that one slow group costs only its own shards.

**A cut at half of the capacity is not always clean.** The table's 0 is one fleet of 120 nodes. The model's test of a cut, on 60 nodes, had **30 partial jobs of 1,588** at that load,
and we lowered its load to 0.4 before it landed. These later runs, at aa7a5c0, show why it failed. Each cell has seeds 1, 2 and 3, and the test uses the first.

| 60 nodes | load on the slowest group | partial | p99 of the complete, ms |
| --- | --- | --- | --- |
| cut, at 0.4 | 0.70, 0.64, 0.67 | 0, 0, 0 | 413, 436, 856 |
| cut, at 0.5 | 0.87, 0.80, 0.84 | 30, 25, 42 | 1,130, 1,292, 1,312 |
| no cut | 0.75 | 0, 0, 0 | 387, 461, 487 |
| no cut | 0.85 | 25, 2, 59 | 1,149, 598, 1,471 |

Nodes differ in speed by up to 2 times, and some group loses its quickest. So the cut makes a load of 0.5 into 0.80 to 0.87, and not 0.75. A whole fleet at 0.85 has about as many
partial answers. So this is the limit above, that admission ignores one slow group, and no fault in going around a cut. To lose a zone with every answer complete, the model's fleet must stay under about 0.4.

A search now counts in full until 12 shards are left. Before, one that waited for the slowest tenth of the nodes took a tenth of a place.

## Hedges

On 600 shards with 1% of stalls, nearly every job ends with a hedge. In the fleet's traces the hedges left when 97 to 98% had answered, which is about as early as the budget allows,
and then took 6 to 45 ms. So a straggler's first hedge now goes to both other replicas. In the model of 600 nodes that took the p50 from 65 to 59 ms and the p99 from 160 to 134, and
hedges from 1.2 to 2.4%. Under 64 shards most jobs meet no stall, so it is off. It has not been measured on machines.

On under 10 shards the delay was three times the median. It is now a quarter more than the median, plus 6 ms. The model's p99 fell from 95 to about 65 ms.
On three real nodes of a busy machine, the difference was lost in the noise of 34 to 48 ms.

## Second rounds

Four jobs in ten took a second round on the fleet. The records show two kinds. A few shards were asked again when a loaded node cut a scan short, which cause 2 explains.
And searches for common words asked 20 to 100 shards again. [The first credit](../searching/overview.md) allows for lines that are still on their way, but only if the range ends at the node's present time, and
the load's logs ran minutes behind the clock. So would any backlog. A shard now also goes by its last four batches. We have not measured that alone.

In overload nearly every job with many matches took a second round. Second grants wait 100 ms for the first replies, and that counted from the request's arrival. So a search that had
waited for admission sent them at once, with no cut-off. It now counts from the scan's start, and is 500 ms while most replies are missing. At 500 jobs a second on the
30 machines below, that took the complete ones from 144 to 162 a second, and a job's bytes from 297 to 133 kB.

## Healthy shards listed as missing

A shard that reports progress is never given up. So one that was slow held up the merge to the deadline, no line came out, and all 600 were listed.
A short page now passes over such shards at the deadline, if at least half have finished. If most are unfinished, it is still cut short with a cursor that skips nothing.

## On machines

30 one-core machines, 3 gateways, 3.6 million plain lines a shard, and 1% of stalls. These are single runs. Counts became cheaper in the same hours, so the gain is not this work's alone:
at 50 jobs a second, 42 such machines had had a p50 of 137 ms and a p99 of 858.

| at cc38dee | jobs/s | p50, p99 ms | complete |
| --- | --- | --- | --- |
| calm, twice | 50 | 31, 91; 36, 109 | 100% |
| the whole page | 50 | 43, 191 | 100% |
| overload | 400 | | 193 a second. 0.6% of those admitted were partial. Normal 1 s afterwards |
| overload, later, with one job in five over all of history | 400 | | 124 a second, against 150 at 170. 16% of those admitted were partial |
| overload with the whole page | 400 | | 82 a second. 17% of those admitted were partial |
| a zone cut | 100 | 231, over 2,000 | 89% |

In the second overload one group's three machines had no idle time, and the others a quarter. So the slowest group sets the capacity.

A second cluster ran these in turn. It had the rule for the last four batches, but not yet the later start for second grants.

| | jobs/s | p50, p99 ms | complete | ack p99 ms |
| --- | --- | --- | --- | --- |
| calm | 50 | 33, 87 | 100% | 17 |
| the controller's zone cut | 50 | 38, 119 | 100% | 20 |
| a zone without power | 50 | 41, 136 | 100% | 22 |
| from 10 s after all nodes had power again | 50 | 34, 138 | 100% | 15 |
| 3 times the lines | 50 | 42, 117 | 100% | 25 |
| overload | 500 | | 149 a second. 4% of those admitted were partial | 30 |
| from 5 s after that | 50 | 31, 81 | 100% | 14 |

The fault tool's [overload scenes](../../docs/overload.md#measured) also had their first quiet runs, and broke no rule. So the deadlines that they had missed were probably the busy machine's.
Redials are now paced, but 30 nodes are too few to show whether that ends the fleet's late replies after a loss of all power.

## The overload scenes, and three nodes

```sh
go run ./tools/fault run --out /tmp/fault --faults overload-NAME --nodes 4 --scenes 1
```

Each scene offers three times the capacity that it has just measured, for 20 s, with the named role on one core. The goals are to serve
90% of that capacity, to break no [rule](../../docs/guarantees.md#what-holds), and to keep each member under 1 GiB. These ran with `--plain`, on 4 cores
of a busy 32-core AMD EPYC virtual machine, or on 8 for writes to gateways. Most ran once. No rule was broken. The one for deadlines allows 100 ms.

| `NAME` | served, of capacity | the worst overrun of a deadline under 2 s | a gateway's peak memory | a node's |
| --- | --- | --- | --- | --- |
| `search-nodes` | 109% | 3 ms | 230 MiB | 513 MiB |
| `search-gateways` | **81%** | 99 ms | 333 MiB | 493 MiB |
| `ingest-nodes` | **62%, 68%** | 10 ms | 546 MiB | 708 MiB |
| `ingest-gateways` | 124% | 32 ms | 587 MiB | 820 MiB |
| `burst-nodes` | 158% | 10 ms | 430 MiB | 655 MiB |
| `burst-gateways` | **73%** | 31 ms | 595 MiB | 710 MiB |

Bold figures miss the goal. Of 98,000 admitted searches with a deadline of 2 s or more, 2 were partial, besides later pages of searches that already were.

One run says little: on that machine the rate of an unchanged load can double within a scene, and `search-nodes` and `burst-nodes` have missed in other runs.
`ingest-nodes` also measures its capacity before the first merge is due. With phases of 70 s, which all hold merges, it served 95%. [The journal](../storage/replays.md#why-the-overload-scenes-miss) has the causes.

These are three nodes of two cores, with 3.6 million container lines a shard, live ingest, 1% of stalls and no TLS. Each figure is one run of 8 to 10 s of [`load search`](../../docs/benchmarks.md).

| load | result |
| --- | --- |
| 900 jobs a second, of 50 lines each, with a node dead | 633 a second are whole, and none is partial |
| 2,000 a second | 580 are whole, or 92% of that, and none of 5,900 admitted is partial |
| 50 a second, beside 20 exports that run flat out | a p99 of 47 and 53 ms, against 24 and 33 alone |
| 50 a second, for 30 s and with no stalls, beside senders that replay a backlog flat out | all are whole, with a p99 of 58 ms, against 11 alone |

## The scenes in brief

```sh
go run ./tools/fault run --out /tmp/fault --faults overload-NAME --nodes 4 --scenes 1
```

`NAME` is `search`, `ingest` or `burst`, followed by `-nodes` or `-gateways`. Each scene puts that role on one core, and offers it three times its capacity for 20 s.
On a busy AMD EPYC, no [guarantee](../../docs/guarantees.md#what-holds) was broken, deadlines held to within 100 ms, and each member stayed under 1 GiB. The scenes served 62 to 158% of capacity, and three of the six **missed** the goal of 90%. The section above has each run.

The next figures are single runs of [`load search`](../../docs/benchmarks.md), on three nodes of two cores with 3.6 million container lines a shard.

| jobs offered a second | result |
| --- | --- |
| 2,000 | 580 a second are whole, and none is partial |
| 50, beside 20 exports | a p99 of 47 to 53 ms, against 24 to 33 alone |
| 50, beside senders that replay a backlog | all are whole, with a p99 of 58 ms, against 11 alone |
