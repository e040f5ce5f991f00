# After an upgrade, lines outlive a retention that was raised under 0.1.0

State: open

**Found by** an independent tester of backups. It came with the [tally](bug-clocks-jump-unseen.md).

**How it shows.** The retention is raised under 0.1.0, and the cluster is upgraded before the horizon moves again. Lines are kept longer, by up to the time between the two: 114 s for a retention of 60 s. None goes early.

**Cause.** That release moves the map's present only with the horizon. The tally starts there, and takes the rest for time that nobody saw pass, which waits for a whole retention.

**Why no fix is possible for an idle cluster.** Take a retention that is raised from 1 day to 14, and a line that arrives just then, in a cluster that is otherwise idle.

| history | the line must |
| --- | --- |
| Ten days pass, and the cluster is upgraded | go within 7.5 days of the upgrade, or it outlives the retention by over a quarter |
| The cluster is stopped at once, every clock jumps ten days, and it is upgraded | stay for 14 days after the upgrade, since no jump of the clocks may delete early |

Release 0.1.0 stores no time in between, and its members cannot run beside later ones. So the new members start with the same disks and the same clocks in both, and keep the line, which loses nothing.
Setting a slightly shorter retention with `--yes` starts the tally anew.

**Left to try.** An independent tester confirmed the idle case: 0.1.0 changed no file in 140 idle seconds. But the argument does not cover a busy cluster.
Its stored arrivals run on without a break, which speaks against a jump of the clocks. The tally could start from the end of that unbroken run. This has not been built.

**Test.** `TestLinesGoOnTimeAfterAnUpgradeThatFollowsARaisedRetention` in `internal/cluster/control`.
