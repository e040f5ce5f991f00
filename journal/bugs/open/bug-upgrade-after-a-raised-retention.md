# After an upgrade, lines outlive a retention that was raised under 0.1.0

State: cannot be fixed

**Found by** an independent tester of backups. It came with the [tally](../fixed/bug-clocks-jump-unseen.md).

**How it shows.** The retention is raised under 0.1.0, and the cluster is upgraded before the horizon moves again. Lines are kept longer, by up to the time between the two: 114 s for a retention of 60 s. None goes early.

**Cause.** That release moves the map's present only with the horizon. The tally starts there, and takes the rest for time that nobody saw pass, which waits for a whole retention.

**Why no fix is possible.** Take a retention that is raised from 1 day to 14, and a line that arrives just then, in a cluster that is otherwise idle.

| history | the line must |
| --- | --- |
| Ten days pass, and the cluster is upgraded | go within 7.5 days of the upgrade, or it outlives the retention by over a quarter |
| The cluster is stopped at once, every clock jumps ten days, and it is upgraded | stay for 14 days after the upgrade, since no jump of the clocks may delete early |

Release 0.1.0 stores no time in between, and its members cannot run beside later ones. So the new members start with the same disks and the same clocks in both, and keep the line, which loses nothing.
Setting a slightly shorter retention with `--yes` starts the tally anew.

An independent tester confirmed that 0.1.0 changed no file in 140 idle seconds, and pointed out that a busy cluster stores more: its arrivals run on without a break. But those are readings of the same clocks.
Take any rule that trusts a run of arrivals with no gap over a minute.

| history | the first line must |
| --- | --- |
| A request arrives each minute for ten days, and the cluster is upgraded | go within 7.5 days |
| The same requests arrive within an hour, and the clocks jump a minute before each | stay for 14 days |

Both store the same arrivals. A shorter gap only needs smaller jumps, and clocks that run fast give a run with none. So such a rule would trade lines that stay too long, once, for lines that go early. It was not built.

**Test.** `TestLinesGoOnTimeAfterAnUpgradeThatFollowsARaisedRetention` in `internal/cluster/control`.
