# A request with precise times is its own key

## The problem

Ordinary shippers send no `Idempotency-Key`. A lost reply, or a gateway killed after a 503, stored 100 lines as 200. That had been judged beyond repair, since a retry and a
repeated event are the same bytes. It is so only if the bytes *can* recur. Two requests with the same hundred irregular nanosecond times are one request.

So the question is how to measure that. A wrong yes drops lines, and a wrong no only repeats them.

## Options

Each was given 1,000 requests of 3 to 102 lines, dated to one second and dressed by each of seven tie-breakers that vary. It was also given 43 real batches, which the
OpenTelemetry Collector 0.165 had dated as it read a file. Options 2 and 3 were tried by the property test.

| measure | coarse requests taken for precise | real clocks |
| --- | --- | --- |
| 1. 18 fractional digits among the distinct times | 96 to 100% | |
| 2. The bits by which each time misses a prediction from the one before | a falling counter passes | |
| 3. The same, from whichever neighbour predicts better | none | 35% of 100-line requests with gaps of 5 µs |
| 4. The lesser of a forward and a backward sum | none | all of those, but **0 of the Collector's 43** |
| 5. That, and the number of different short gaps | none | 26 of its 28 batches of 50 lines or more, 2 of 5 with 20, and none of 10 with fewer |

Option 5 is `ingest.CannotRecur`. It wants 48 bits, and credits a random time to the microsecond with about 14 of its 20.

| clock | mean gap | lines at which 95% of requests pass, of the sizes tried |
| --- | --- | --- |
| microseconds | 100 ms | 5 |
| milliseconds | 100 ms, 10 ms, 3 ms, 1 ms | 15, 30, 100, 1,000 |
| milliseconds | 0.2 ms | never: every millisecond has a line, as with a counter |

**The wrong guess** was that nanoseconds could be ignored, because counters and the error of a float live there. The synthetic tests agreed. But the Collector dates lines 200 to 500 ns
apart, so the commonest sender had nothing else to show. Its gaps look just like byte offsets added to a coarse time. Only the start differs, so gaps count only if the first time
is not just after a whole second or millisecond. That costs about one burst in 16.

**Irregular tie-breakers** passed at first, since only regular ones had been tried. So a time from 1 ms before a whole second to 10 ms after it now counts for nothing. That costs 1% of bursts.

| added to a whole second | requests of 100 lines taken for precise, before | now |
| --- | --- | --- |
| a hash of the line, below 1 ms | 100% | 0 |
| the offsets of lines of up to 30 KB | 100% | 0 |
| a counter of microseconds that several streams share | 99% | 0 |
| the error of a Julian day in a float | 100% | 0 |

**Small requests.** Nanoseconds also count, for up to three fifths of what the microseconds gave. So a float's error adds nothing to a clock of milliseconds. With a mean gap of 200 ms, 82% of three-line requests
pass, where 5% did. With 1 ms, 94% of five-line ones do, where 11% did. One time can never do: a clock that the kernel updates every 4 ms gives two equal events the same nine digits. Two would do for
real clocks, but would leave no margin for a sender that invents its digits.

**What no measure of the times can see.** A hash or a large offset that fills the fraction, or the part below a millisecond, looks like a clock. So does a shared counter of milliseconds, from about 50 lines on.
Two senders would also need the same token, coarse times, text and labels. Asking that times rise within a request would catch long runs of hashes, but a push of many quiet streams does not rise either.

The only answer that could drop no such request is to take none for a retry. Every lost reply to an ordinary shipper would then repeat its lines, so that is not done.

## The key

It covers the body, the protocol, the token's name, [the sender's address](../bugs/fixed/bug-second-tenant-is-taken-for-retry.md), `Authorization`, `X-Scope-OrgID`, the query string, and each line's time and size as read. The last lets a request have some lines with no time,
such as a stack trace: if another gateway dates them otherwise, they are stored twice.

An ID starts with its batch's earliest time. A plain hash would have shuffled lines that tie across two consecutive requests, which a gateway's counter used to keep in order.

A request that is sent again after a delete must be stored anew, as a corrected import is.

| option | why not |
| --- | --- |
| Hash again while a delete lists the batch | Ingest would stop whenever a delete's record could not be fetched. And a list lacks the batches that only its query covers |
| **Hash the IDs of all deletes into the key** | Chosen. A retry that crosses an unrelated delete [is looked for under its earlier key](../bugs/fixed/bug-precise-retry-doubles-across-a-delete.md). Replicas refuse it from [a gateway that has missed one](../bugs/fixed/bug-missed-delete-swallows-resend.md) |

## Homes

A batch with a random ID used to go to the next shard of a round robin, and nothing but its place recorded that. A restore then had to guess, which caused three doubled counts.
Now every home follows from the ID. That has three costs. A dead shard's share of all writes waits a second and is diverted. A backfill stays on the old shards after a growth.
And a home may be undecided at a growth's fence, for as long as control is stopped.

At first every request waited there: with control killed, none was saved. Sending a random ID past the fence to any old shard would have broken the rule on homes. So at a fence, the gateway draws IDs until one has the same home with
and without the growth. Precise requests [wait there](../bugs/fixed/bug-precise-retry-doubles-at-a-fence.md), as keyed ones do.
A fence names a time 2 s ahead and lasts about 0.1 s, so in an ordinary growth only lines that are dated ahead wait. At first those [gave up their keys at once](../bugs/fixed/bug-growth-repeats-lines-dated-ahead.md).

Twelve senders with coarse times wrote to nine nodes on one machine, for 12 s of each fault. Every count equalled the lines acknowledged, and no request was refused.

| fault | requests, by round robin | by ID | longest wait, by round robin | by ID |
| --- | --- | --- | --- | --- |
| none | 3,768 | 3,753 | 81 ms | 96 ms |
| a node killed | 3,125 | 3,230 | 187 ms | 105 ms |
| two nodes of a shard killed | 3,426 | 3,152 | 79 ms | 1,115 ms |
| two nodes of a shard frozen | 2,715 | 2,567 | 2,517 ms | 2,510 ms |
| one node of every shard frozen | 3,655 | 3,641 | 105 ms | 106 ms |
| two nodes of a shard run a tenth of the time | 1,347 | 1,247 | 353 ms | 341 ms |
| six shards grow to nine | 4,209 | 4,221 | 53 ms | 49 ms |
| all of control killed at the fence | 3,660 | 3,709 | 77 ms | 130 ms |

Without a fault, each shard got 533 to 611 of 5,017 batches, which is a fair draw.

## Cost

These are shares of a CPU profile of `BenchmarkUnkeyedRequest`, since wall times on a shared machine varied by more than the change.

| request | the measure | the hashes | of |
| --- | --- | --- | --- |
| 300 JSON lines | 4.0% | 4.0% | 385 ns a line |
| 300 OTLP records | 2.8% | 1.8% | 475 ns a line |
| long JSON lines | under 0.5% | 0.6% | 14.8 µs a line |

That is 20 to 30 ns a line, of some 12 µs that a cluster spends on it. The body goes through xxh3, and SHA-256 sees only a few hundred bytes.

`tools/load`, the bench's main runs and the demo send keys. The bench's protocol runs send each body once. The fault tool's unkeyed batches differ, and the backlog benchmark's repeated bodies have no times.
