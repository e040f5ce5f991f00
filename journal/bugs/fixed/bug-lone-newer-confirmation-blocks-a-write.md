# One confirmation from a newer epoch holds up a write that two others have confirmed

State: fixed

**Found by** the simulation, in one of 4,000 seeds: 940286 at 6917cc95.

**How it showed.** As a zone is cut off with the controller, a request waits out its deadline and is refused as busy. Later requests to that shard succeed. No acknowledged line is lost.

**Cause.** Only one member heard of epoch 7, and it confirmed first. The other two kept confirming in epoch 6, which would have saved the batch.
But `Quorum.Stale` removed each of their confirmations as it arrived, since the first outdates it. So the two were never counted together.

**Fix.** The gateway asks again, but keeps a confirmation of an earlier epoch until it is replaced. Once two of one epoch have saved the batch, the others are dropped. So the acknowledgement and its marks are as if those others had been lost on the way.

**Cost.** None.

**Test.** `TestTwoConfirmationsSaveAfterOneOfANewerEpoch` in `internal/write/ingest`.
