# Removing a dataset gives open tails a false gap

State: fixed

**Found by** an independent test of the clients, and the fault tool's scenes of settings.

**How it showed.** A dataset was removed, or removed and added again. Tails that had missed nothing said that they were behind by more than the retention, and `tail` exited 3.

**Cause.** A removed dataset's horizon lies 10 s ahead, so every tail seemed to be behind it.

**Fix.** A removal's horizon is no gap for a tail that has been caught up within 2 s. One that is further behind still gets the gap, since that horizon may hide another dataset's.

**Cost.** None.

**Test.** `TestTheRemovalOfADatasetIsAGapOnlyForATailThatIsBehind` in `internal/read/explore`.
