# A busy tail leaves out late lines around an outage or a loss, with a gap

State: open

**Found by** a review of the documented gaps, and an independent tester of the core.

**How it showed.** A tail has shown more batches than its cursor lists. A new line that is as old as those was left out, with a
gap, if it was diverted. So was one that came after the tail had forgotten diverted batches, after a loss, or from before the
retention in a tail that is older than that. With a retention of 30 s and many late lines, a run under faults left out 2,701 of
126,625 lines this way, and repeated none.

After an outage that diverted 12,000 matching batches, a tail on a cluster that was healthy again showed 43 of 100 lines that a host had
written during it. [Beside a wrong clock](bug-tail-skips-beside-wrong-clock.md), lines on time were left out for the same cause.

**Cause.** In those cases no position in the log being read shows whether the batch is a retry of one that was shown. A bounded cursor has only
the span of the forgotten timestamps.

**Fix.** For outages, an *inquiry*. The cursor now also records up to where each stand-in's log gave diverted batches. Before a tail takes a reply with a doubtful
batch, it asks the shards on which the forgotten ones were read whether the batch lies in those prefixes of their logs. That is a question about the past,
so one surviving replica that holds the prefix can answer with no barrier. If all say no, the batch is shown. If a shard does not answer, the reply is dropped and
asked for again, up to three times.

A connection also remembers every batch that it has shown, the older ones in a Bloom filter of 128 KiB (`seen.go`). A batch that is not among them is new, with no need for any log, unless an earlier connection forgot its timestamp.
That covers losses, expiry, `hot` and missing shards alike.

A gateway keeps that filter for its last 64 connections (`reconnect.go`), and the cursor names the connection. So a tail that resumes there, as the Go client does every 10 minutes, still knows the connection before.
On real processes, with a retention of 30 s, a tail showed 1,500 batches and reconnected, and 20 late lines came. It showed all 20. Through a gateway of 0.3.2 it showed none, under a gap.
Going on with one filter was not built: it would fill up, and then clear fewer batches than a fresh one. A cursor alone cannot name the memory, since two tails may have the same one.

**What remains.** A batch is still in doubt if it is dated among those that the tail showed before its last two connections, or before it moved to another gateway, or its gateway restarted or dropped the filter. So is one that the filter mistakes: 3% after 100,000 batches.
For those there is a gap where nobody can tell:

- After a loss or an expiry, the first copy may be gone from every log. No fix is possible then. A cursor has 150 KB, so among the sets of a million batches that a tail may have shown,
  two give the same cursor. Let all of them be lost or expire, and send a batch that is in only the first set. Cursor, logs and request are the same in both histories, and a gateway keeps nothing once a connection has ended.
  The batch must be left out in the first, and shown in the second. A repeat is never allowed, so the second gets a gap.
- After a loss or a restore, a log may still have the whole prefix, as in the test below. It could tell, but the tail does not ask. To trust it, the cursor would have to mark the places
  that `adopt` assumed and no log vouched for: after an unseen loss those lack batches that a restore brings back, which would be repeated. That was not built.
- A line that is later than `hot` could be a retry of one that has left the logs. The archive could tell, but the tail does not ask it. This takes no fault: with `hot: 12s`, and a seventh
  of the lines up to 90 s late, a tail left out 60 of 9,425 under 12 gaps. With lines on time it announced none, even as nodes were killed.
- A shard that has to be asked has no replica left, or only one that had not kept up or has restarted. Holding the tail's place until it returns would stop
  the lines of every stand-in, which is every shard. A second mark in each stand-in's log, from which the doubtful batches are read again later, would not. That was not built.

A search finds the lines. In three runs of 200 s under overlapping faults, with about 150,000 tailed lines each, tails left out 118, 131 and 103 lines under a gap before
the inquiry, and 93, 62 and 23 with it. Those that remain were not traced one by one.
With a retention of 40 s and 30% of lines late, tails in a run of 130 s under faults left out 40,104 lines and showed 210,346. Most gaps were for lines that could have expired. None was repeated.

**What failed or was guessed wrong.** A Bloom filter in the cursor only moves the limit, and so would a list of batches to fetch once their home is back. Neither was built.

Giving a diverted batch a place in its home's log, so that it settles like any other, was built. The tail then repeats a retry that
reaches the home later, as `TestLateRetryIsNotRepeated` shows.

**Cost.** Two new messages, `FindPassed` and `FoundPassed`, and a span in the cursor for each stand-in. A round with a doubtful batch takes a second round trip,
or up to 900 ms more if a shard that is asked is silent. Other rounds ask nothing more.
The kept filters take up to 8 MiB on a gateway, and a resumed tail holds on to one. A cursor that has forgotten batches is about 15 bytes longer.

**Test.** In `internal/read/explore`: `TestABusyTailShowsLateDivertedLines`, `TestAnInquiryRepeatsNothing`, `TestATailWaitsALittleForAnInquiry` and
`TestEachBatchIsShownOrAnnounced`. `TestABusyTailShowsLateLinesAfterALoss`, `TestABusyTailShowsALineThatIsLaterThanHot` and `TestEachBatchIsShownOrAnnouncedOverLongConnectionsAndALoss` keep a connection.
`TestATailThatReconnectsToItsGatewayShowsLateLinesAfterALoss` and `TestEachBatchIsShownOrAnnouncedOverReconnectionsAndALoss` resume at one gateway.
`TestAResumedBusyTailShowsLateLinesAfterALoss` and `TestAResumedBusyTailShowsALineThatIsLaterThanHot` are expected to fail.
