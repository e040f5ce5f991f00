# A page of over 16 MiB lists every shard as missing if lines leave it

State: open

**Found by** a review of the guarantees.

**How it showed.** Lines that were never acknowledged are in the first pass over a large `newest` page, and not in the second. The page is partial
with no shard answered, on a healthy cluster. Its `next` reaches the rest.

**Cause.** Such a page is read twice, to find its edge and then to stream it. The second pass may go to other replicas, and the lines that would fill
the page lie before those already sent.

**What a fix needs.** Both passes must read one snapshot, or the page must be spooled to disk. Neither has been built, as each has a price, and neither is whole:

| way | why not |
| --- | --- |
| One snapshot | The second pass could not be hedged, so one slow replica would stall the page, and a dead one would still lose its lines |
| A spool | A page may be gigabytes. It needs a bound and today's two passes beyond that, and puts a gateway's disk in the way of deadlines |

**Partly fixed.** The newest 16 MiB are now kept from the first pass, which covers lines that are on time. A large page therefore holds a twentieth of the search memory while it is read, as one of just under 16 MiB always did.
It gives that up if its keys need the room, or if two other pages of its gateway are keeping theirs. What is left is those cases, and an unacknowledged line that lies further back.
At first every page kept its lines. Of 20 stalled readers of 9,000 long lines, 7 were then refused, and an export beside them took 4.9 s. With no lines kept, none was refused, and it took 0.4 s.

**Left to try.** A node could mark the lines that no peer is known to hold, and the first pass keep those. Only a deletion, an expiry or too many such lines would then shorten a page. That was not built.

**Test.** `TestALargePageThatLosesLateUnsavedLinesIsComplete` in `internal/read/search`. `TestALargePageKeepsItsNewestLinesFromTheFirstScan` there covers the part that is fixed.
