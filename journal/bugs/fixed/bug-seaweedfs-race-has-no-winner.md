# The test of SeaweedFS failed when the store answered 500

State: fixed

**Found by** the tests with real programs, on a busy machine.

**How it showed.** "0 writers created object 47", in one run. With 200 objects and a load of 150, it happened to 3 or more in every run.

**Cause.** The test was wrong. Under many uploads at once, SeaweedFS closes one of its own gRPC connections, and answers 500 to all four writers of an object, three times each. The test took any error for a lost race, and dropped its text. Replicas try again.

**Fix.** A writer that gets no verdict tries again, and reads back what exists. Each now writes its own content, so the test also fails if a loser overwrites the winner.

**Wrong guess.** We expected a lost reply, whose retry finds its own object.

**Test.** `TestAnArchiveInSeaweedFS` in `server/gateway`.
