# Beside many small senders, tails deliver a sixth of their lines

State: fixed

**Found by** an independent load test.

**How it showed.** Beside 2,000 senders of a few lines each, 72 tails delivered 16% of their lines, and a node grew to 3.6 GB.

**Cause.** Each tail decoded and indexed each new batch for itself, and reserved 1 MiB of the gateway's memory, so that further
tails were refused.

**Fix.** Tails search new batches where they are stored, and borrow memory only while they are behind.
[many-tails.md](../../searching/many-tails.md) has the measurements. In the same load, 100 tails now deliver every line, with no gap.

**Cost.** Many tails on few shards poll less often.

**Test.** `TestAHundredTailsFollowSmallBatches` in `internal/read/explore/crowd_test.go`.
