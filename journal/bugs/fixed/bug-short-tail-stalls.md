# A tail with short connections stalls on a healthy shard while another is silent

State: fixed

**Found by** an independent tester of tails, who tried [the inquiry](../open/bug-busy-tail-skips-late-lines.md) that caused it.

**How it showed.** All of one shard's nodes were paused, and large late requests were diverted. A tail that was polled with `timeout=3s` got no line from the stand-in, and no gap.

**Cause.** A reply whose inquiry gets no answer is put off up to three times, except in a connection's first round. A large batch does not fit that round's credit, so it was always put off, and each connection counted its tries afresh.

**Fix.** A reply is put off only once the connection has moved on that shard.

**Cost.** A large doubtful batch at the start of a connection gets one try before its gap, as a small one does.

**Test.** `TestAShortTailGetsPastALargeDoubtfulBatch` in `internal/read/explore`.
