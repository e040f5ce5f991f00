# A complete top lacked a row if a leader lost lines between its two rounds

State: fixed

**Found by** [the simulation's statistics](../../testing/simulated-sums.md), in 2 of its first 600 seeds.

**How it showed.** `stats max(n), count() by id | top 5` came back complete with four rows, although there were more groups. It could also give a low row, and leave out a higher one.

**Cause.** With over 2,000 to 32,000 groups on a shard, a top by `count()`, `max` or `min` takes two rounds. The first ranks the groups, and the second sums only the chosen ones.
Nothing checked that the chosen groups still led. Between the rounds their lines can expire or be deleted, and a hedge can reach a replica that lacks an unsaved batch. The tops by `sum` and by a plain count already had such a check.

**Fix.** The result of the last chosen group is a bar, which no other group passes. If the second round has every shard, and a chosen group is below the bar or gone, the gateway sums all groups instead.

| option | why not |
| --- | --- |
| Require each group to keep its own result | A range that touches the retention would fall back to the slow way whenever any leader shrank a little |
| Call the answer partial | No shard is missing, and the slow way gives the right answer |
| Pin one snapshot for both rounds | A hedge goes to another replica, which has no such snapshot |

**Tests.** `TestALeaderThatLosesItsLinesMakesWayForTheNext` in `read/search`, and a planted bug in the simulation.
