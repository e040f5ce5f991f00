# A cluster whose archive was emptied removed the next cluster's cold segments

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A trial cluster still ran when its bucket was emptied and given to another. That one lost 100 of 400 lines for good.

**Cause.** Commits were tied to each other only by their numbers. The old cluster applied the new one's later commits to its own state, and swept what that lacked.

**Fix.** Each commit names its parent, and a replica finds its last commit again before it commits or removes. See [One archive and one history](../../cluster/one-history.md).

**Cost.** One more read of a small object for each pass and each commit, and a read of the charter for each vote.

**Test.** `TestAnotherClustersArchiveInTheSamePlaceIsLeftAlone`.
