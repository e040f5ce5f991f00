# Read the scheduler before blaming a busy machine

**Decision.** A miss counts as the machine's only with the kernel's figures for that moment. These runs read each member's `/proc/PID/task/*/schedstat` about every 50 ms.
*Ran* and *waited* are a member's time on a core and in the run queue, in ms a second, summed over its threads.

## Reads that were not complete, and missed deadlines

[An earlier run](fault-testing.md#restores-deferred-commits-and-pieces-of-ids) had 84 such reads in 18,041, and 43 missed deadlines. Its record is gone, so an earlier version of that checker played one fault at a time on 0.3.1, with 9 nodes a cluster.

| set-up | not complete | deadlines missed | writes failed | a gateway ran, waited |
| --- | --- | --- | --- | --- |
| four clusters on two cores | 64 of 10,274 | 106 | 0 of 17,022 | 31, 2,278 during those reads, at the median |
| two of those seeds in turn, on any core, with smaller requests | 0 of 12,175 | 1, by 104 ms | 0 | 7 to 10, 24 to 31 on average |

**Cause.** Lack of processors. During every one of the 64 reads, the gateway and the mean node each waited over 1,400 ms a second. In each of the 103 late replies that have samples, the threads of the gateway and
the client waited at least 2.6 times as long as the reply was late. No answer was wrong. With less crowding, the first reads to fail were counts of hundreds of thousands of values.

The two failed writes did not recur, and the one miss on the quieter machine was not traced.

## A flush that did not end for 90 s

`pause-builders` ran twice with three clusters on three cores. Flushes got stuck in four of the six, so the second run timed each step of archiving.

| a cluster's builds for the archive, summed | waiting for the node's one place to merge | giving way | working |
| --- | --- | --- | --- |
| seconds | 733 to 1,712 | 145 to 150 | 213 to 239 |

**Cause.** Lack of processors. A node ran 75 and waited 1,277. Uploads, merges and a delete's rewrites take turns in one place, which bounds their memory, and there they give way to searches.
A single step waited up to 106 s for its turn. The tool gives each flush 10 s, and the next covers newer lines. One cluster's flush ended at the seventh try.

After giving up, the tool also recorded a delete that it had never sent, and then reported its lines. That is fixed.

## Relative ranges that end late

**Cause.** A gateway knows the nodes' time only to within a reading's round trip, and ends a range at the latest time that the reading allows. Around a cut, or on a crowded machine, that trip is long.
A request that took 400 ms gives the same reading as a slow reply from a clock that has stepped by 400 ms. To end earlier would hide saved lines in the second case.

A reading counts only if it takes under 0.5 s, which bounds the error, and the next quick one ends it. The summary gives the range. `TestASlowReadingEndsARangeLateByNoMoreThanItTook` in `read/fanout` shows it.

## Slow repairs, and a cluster that did not form

`BenchmarkZoneOutage` ran with 100 nodes on three cores. A zone was replaced in 2.6 s, and in 28 s beside 50 busy loops, for 0.25 and 1.25 s of the controller's processor time.
So crowding alone slows a repair tenfold, but [the stall of 110 s](../bugs/open/bug-unexplained-stalls.md) did not recur.

A cluster of three nodes once did not form, and left no log. Two at a time on one core, 129 of 129 formed within 12 s, with members started in any order, with TLS and without.
