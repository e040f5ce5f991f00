# After `accept-loss`, a reboot of the survivor loses most of its lines

State: fixed

**Found by** an independent tester of the core.
**How it showed.** The only survivor was away for 20 s while two new members copied it. The shard came back healthy with 20,782 of 64,000 lines.
Release 0.1.0 then had the survivor delete its files. Later builds kept them and copied them back, but served without them meanwhile, and
an operator who had already acknowledged the first loss got complete answers.
**Cause.** The planner re-formed any forming shard without a member that was silent for 10 s, as if forming shards were always empty.
**Fix.** The map names a forming shard's *recruits*, which brought no lines. `Shard.Reform` refuses to drop any other member until a fellow has
proven to hold all of its lines. Until then the shard is stranded, and only another `accept-loss` gives the survivor up.
**Cost.** The shard stays out of service while its survivor is away. One new field in the map.
**Test.** `TestAFormingShardWaitsForItsOnlySurvivor` and `TestOnlyAnOperatorGivesUpASurvivor` in `internal/cluster/placement/forming_test.go`.
