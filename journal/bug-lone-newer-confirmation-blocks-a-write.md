# One confirmation from a newer epoch holds up a write that two others have confirmed

State: open

**Found by** the simulation, in one of 4,000 seeds: 940286 at 6917cc95.

**How it shows.** As a zone is cut off with the controller, a request waits out its deadline and is refused as busy. Later requests to that shard succeed. No acknowledged line is lost.

**Cause.** Only one member heard of epoch 7, and it confirmed first. The other two kept confirming in epoch 6, which would have saved the batch.
But `Quorum.Stale` removes each of their confirmations as it arrives, since the first outdates it. So the two are never counted together.

**Left to try.** Ask again, but keep a confirmation of an earlier epoch until it is replaced. That changes when writes are acknowledged, and the marks that are saved, so it needs the model and many seeds.

**Test.** `TestTwoConfirmationsSaveAfterOneOfANewerEpoch` in `internal/write/ingest`.
