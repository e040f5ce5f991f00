# After an upgrade, lines outlive a retention that was raised under 0.1.0

State: open

**Found by** an independent tester of backups. It came with the [tally](bug-clocks-jump-unseen.md).

**How it shows.** The retention is raised under 0.1.0, and the cluster is upgraded before the horizon moves again. Lines are kept longer, by up to the time between the two: 114 s for a retention of 60 s. None goes early.

**Cause.** That release moves the map's present only with the horizon. The tally starts there, and takes the rest for time that nobody saw pass, which waits for a whole retention.

**Left to try.** Starting the tally at the clocks' time would delete early if they jumped at the upgrade, and the old map cannot tell the two apart. It was not built.
Setting a slightly shorter retention with `--yes` starts the tally anew.

**Test.** `TestLinesGoOnTimeAfterAnUpgradeThatFollowsARaisedRetention` in `internal/cluster/control`.
