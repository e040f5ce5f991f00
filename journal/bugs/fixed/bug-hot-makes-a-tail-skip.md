# With `hot`, beside a sender whose clock was ahead, a tail left out lines that were on time

State: fixed

**Found by** reading the tail's code, after a run with a `hot` of under a minute had left out 41 lines that were on time, under gaps. Those 41 were not traced.

**How it showed.** It takes a tail that is older than `hot`, and a sender that is ahead by over half of `hot`, as with a wrong zone and `hot: 1h`.
Once the present reached the timestamps that the tail had forgotten, it left out every line with such a time, from any sender, and announced gaps.
On real processes, with `hot: 15s` and 12,000 requests dated about 80 s ahead, a tail showed 1,118 of 1,301 lines that were on time. With the fix it showed all of 1,281.

**Cause.** A replica gave one horizon for what had expired and what was cold. A forgotten batch that was dated ahead had arrived before it, so the tail took the log to have dropped that batch, and any new one for its retry.
That is right for a retention, which goes by arrival. But a batch stays hot until its timestamp is past too.

**Fix.** Replies also say how far the retention's horizon lies before the other. Between the two, the tail goes by the timestamp.
An earlier node leaves the field out, which means the old, cautious reading, so no cluster version is needed.

**What was guessed wrong.** Faults were the first suspect. Four tails ran for up to six minutes through 23 kills, pauses, and empty or old disks, with no `hot`, with 8 s and with 90 s. None left out or repeated a line.

**What remains.** With 90 s, four of the refilled disks each caused a gap that hid nothing. The refill brings back batches that one peer has dropped, and those [cannot be told from a resend](bug-tail-shows-cold-lines-after-repair.md).
A tail that is older than `hot` can also leave out lines that come later than `hot`, with a gap.

**Test.** `TestAClockThatIsAheadByMoreThanHotAffectsNoOthers`.
