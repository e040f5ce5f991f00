# Beside a sender whose clock is ahead, a tail leaves out lines that are on time, with a gap

State: open

**Found by** an independent tester of tails.

**How it showed.** One sender was 30 s ahead, at 150 requests a second. A minute later a shard went down, and the tail showed 117 of
200 lines that were on time. In a second case 24,000 requests came during an outage, dated 60 s ahead. With the cluster
healthy again, the tail showed 91 of 200. Both announced a gap, and a search found every line.

**Cause.** The cursor listed 2,048 batches that are dated ahead, and had only the span of the others' timestamps. The present
reaches that span. A new batch in it cannot be told from a retry if it is diverted, or if the forgotten ones were.

**Fix.** In part. Batches dated up to 10 minutes ahead have all of the cursor's spare room, which is about 7,000 batches. Past that, a batch that falls
in the span is settled by [an inquiry](bug-busy-tail-skips-late-lines.md) of the shards on which the span was read. That mends both cases.

A connection also [remembers what it has shown](bug-busy-tail-skips-late-lines.md), and needs no inquiry about its own span, nor about that of the connection before it on the same gateway.

It remains just after a tail has moved to another gateway, or for batches from before its last two connections, for as long as the sender's clock is ahead, if such a shard has no replica that can answer: all three are away, or the survivor had not kept up or has restarted. The lines then cannot be told from a retry,
since [two histories have the same cursor](bug-busy-tail-skips-late-lines.md), and only that shard's logs differ. So they cannot be shown while it is away. They could be read again once it is back, which was not built.

**What failed or was guessed wrong.** Two ways to decide without a list were built, and each repeated a line. One took a batch that is on time
when it arrives for a new one, but a retry can come just as its time does (`TestThePresentPassesBetweenTwoWrongClocks`). The other gave
diverted batches a place in their home's log (`TestLateRetryIsNotRepeated`).

**Cost.** Beside a busy sender that is a little ahead, a cursor can reach its 150 KB on a healthy cluster.

**Test.** `TestASteadyClockThatIsALittleAheadAffectsNoOthers`, `TestASteadyClockThatIsFarAheadAffectsNoOthers` and `TestDivertedLinesDatedAheadAffectNoLaterOnes` in
`internal/read/explore/forget_test.go`. There too, `TestASteadyClockThatIsFarAheadAffectsNoOthersOfAShardThatIsAllAway` keeps a connection, `TestATailThatReconnectsToItsGatewayShowsLinesOnTimeBesideAWrongClock` resumes at one gateway, and `TestAResumedTailShowsLinesOnTimeBesideAWrongClockAndAMissingShard` is expected to fail.
