# A control on old disks replaces a longer retention without asking

State: fixed

**Found by** the author of [the settings](../../cluster/settings.md).

**How it showed.** The retention went from 7 to 90 days while one node was down. Control went back to old disks, with only that node up. Setting 30 days then looked like a lengthening, needed no `--yes`, and outranked the 90 days when the others returned.

**Cause.** Control judged the change by a map that it had not checked with a quorum.

**Fix.** Until it has, a change to a dataset that has a retention needs `--yes`. Without that it waits 2.5 s for the nodes, and then gets 503.

**Cost.** After a restart of control, a retention cannot be lengthened without `--yes` while most nodes are down.

**Test.** `TestAControlOnOldDisksReplacesNoLongerRetentionUnasked` in `internal/cluster/control`.
