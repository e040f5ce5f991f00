# A delete misses lines that have just passed the retention

State: fixed

**Found by** an independent tester of the core.

**How it showed.** With a retention, a secret had leaked for as long as lines are kept. After `admin delete`, a search that
another replica answered was complete and had the secret, and nothing erased it.

**Cause.** Replicas drop whole segments, and divide their logs differently. So past the horizon they hold different lines.
A delete listed the lines of one replica.

**Fix.** Control notes its horizon beside each delete in the map. Every replica hides the batches that arrived before it,
leaves them out of backups, and drops them as it erases. A delete that finds no line is listed too, without a record.

**What failed or was guessed wrong.** Listing from all three replicas would miss one that is down. A horizon inside
the record would travel with a backup, and remove another cluster's lines.

**Cost.** A delete ends the grace that expired lines have. In a cluster with a horizon, a node reads the batch headers of every
segment after a delete or a start, and rewrites those that straddle it. The map has one more field.

**Test.** `TestADeleteRemovesTheBatchesThatHadExpired` in `internal/storage/store/erase_test.go`, and
`TestADeleteCarriesTheHorizonOfItsTimeToTheNodes` and `TestADeleteThatFindsNoLineStillRemovesTheExpiredOnes` in `internal/cluster/deletes`.
