# Retention deletes new lines that came through a gateway with a slow clock

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Lines saved through a gateway 30 days behind were deleted within 5 s of `admin retention 14d`, with no `--yes`. `backup --since`
skipped them.

**Cause.** A line's arrival was the gateway's own wall clock, and the command assumed that nothing arrives before a cluster is created.

**Fix.** Arrival follows the clocks of most nodes, and every new or shorter retention asks first. See [arrival](../../ingest/arrival.md).

**Cost.** Scripts that set a retention need `--yes`.

**Test.** `TestANewOrShorterRetentionAsks` in `internal/cluster/control`; `TestSeeds` in `internal/testing/sim`. The simulation has the old arrival as
a planted bug, "lines arrive by the gateway's clock".
