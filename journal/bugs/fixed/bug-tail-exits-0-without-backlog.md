# `tail --newest` prints nothing and exits 0 while a shard is down

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `tail --newest 20 --timeout 2s` gave no line and no warning, though the healthy shards had matches. By the
code, a gateway that froze just before the timeout gave exit 0 too.

**Cause.** The tail's time ran out inside the search for the newest lines, and any error after the first round was taken for the
ordinary end.

**Fix.** That search gets a timeout within the tail's, so the healthy shards' lines are printed. If it is cut short all the same,
or the timeout comes after 2 s with no checkpoint, the command warns and exits 3.

**Cost.** None.

**Test.** `TestATailStoppedBeforeItsBacklogIsPartial` and `TestATailThatTimesOutUnansweredIsNotComplete` in
`cmd/shardlight/ask_deadline_test.go`.
