# Cold lines cannot be given up with a store that never answers

State: open

**Found by** an independent test of [the fix for a waiting recovery](../fixed/bug-apply-leaves-archive-during-recovery.md).

**How it shows.** The store fails for good while a shard has cold lines. `apply` refuses `archive: {}` and an empty `url`, so searches of cold times stay partial. If another shard has lost its disks, it waits for that store, and every search is partial.

**Cause.** `accept-loss` gives up cold lines only once the store has answered that it lacks them.

**Why it is left.** An outage looks the same. `accept-loss` is also how a stranded shard is freed, so during an outage it would give up every other shard's cold lines. That needs a consent of its own.

**The way out.** Put an empty store at the old `url`, and run `accept-loss`. On six nodes with two shards, one of them waiting, that began the archive anew, and answers were complete after `acknowledge`.

**Test.** `TestColdLinesCanBeGivenUpWithAStoreThatNeverAnswers` in `internal/server/gateway`.
