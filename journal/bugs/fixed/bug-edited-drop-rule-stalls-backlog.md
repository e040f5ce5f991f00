# After a drop rule has been edited 8 times, a keyed backlog takes a gateway's cores

State: fixed

**Found by** an independent test of rules under load. [The search for made-up lines](bug-removed-dataset-doubles-made-up-lines.md) brought it.

**How it showed.** One keyed request of 6 MB, dated before the edits, took 27 s of a gateway's CPU and got 503. Twelve senders took the gateway to 2 GiB, and saved nothing.

**Cause.** Having found no first try, the gateway divided the dropped lines by every subset of the later lists, and asked for each of the hundreds of results.

**Fix.** Made-up lines matter only if their first try's batches are gone. So they are looked for only if those batches' datasets have been removed or have a horizon, or the cluster has had a loss, a restore or an archive.
The search begins with the histories of the fewest resends, and ends at 64 divisions. Each list of rules runs over a line at most once for it. The request now takes 0.4 s, or 0.6 s if its dataset has a retention.

One run for each earlier list remains. Those now take turns, the oldest request first, and stop when its time is up. Under nine versions of a mask, 30 senders of 8 MB had cost 52 s of CPU and 1.6 GB, with none saved.
They cost 23 s and 0.9 GB, and three were saved at the first try. That is one run of each, on a crowded machine.

**Cost.** Lines that were made up for in a way that the search does not reach [are stored again](bug-many-resends-repeat-made-up-lines.md).

**Test.** `TestEditsOfADropRuleDoNotMultiplyTheSearchForAFirstTry`, `TestARequestThatIsOutOfTimeIsNotDividedByEarlierRules` and `TestLinesThatWereMadeUpTwiceOutliveTheOthers` in `write/intake`.
