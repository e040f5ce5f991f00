# The simulation demands a lost batch because a survivor has an expired copy

State: fixed

**Found by** a run of fresh seeds: 27010829017, at 772ebe17.

**How it showed.** After a loss was accepted and acknowledged, a count had none of a restored batch's five lines, and the checker called that wrong.

**Cause.** The test was wrong. A restore had stored the expired batch anew on two nodes, and both disks were then emptied. The third still had its first copy, which had expired.
The checker writes off only what no survivor holds, and took that copy for the lost one.

**Fix.** A copy from before the horizon no longer counts there. Every other batch is owed as before.

**Wrong guess.** That the loss had been acknowledged while the question was under way. Allowing for that changed nothing, and was not kept.

**Cost.** None. The product is unchanged.

**Test.** `acknowledgeLosses` in `internal/testing/sim`. With this change, the seed passes at that commit.
