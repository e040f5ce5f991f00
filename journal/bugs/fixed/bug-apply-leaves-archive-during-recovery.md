# While a shard waits to recover, `apply` takes a stale copy, or no archive

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A shard lost its disks while the store was down. After `accept-loss`, `apply` took a lagging copy of the bucket, or
`archive: {}`, without a word. Complete answers then had 0 of 10 flushed lines.

**Cause.** `apply` learns what the archive must hold from the replicas' boundaries. An emptied replica has none, which passed for having no cold lines.

**Fix.** The archive cannot change until some replica of each shard has finished its recovery. For a store that is gone for good, a further
`accept-loss` records a doubt that says so, and `apply` passes until that is acknowledged. The doubt removes nothing, so if the store
returns first, the shard recovers whole.

**What was rejected.** Letting `accept-loss` drop the archive by itself: a repeat of the command during an outage would have lost the lines.

**Cost.** Even a whole copy takes that second `accept-loss`, since nothing is left to check it against.

**Test.** `TestApplyKeepsTheArchiveThatAShardWaitsFor` and `TestAcceptLossFreesAShardFromAnArchiveThatIsGone` in `internal/server/gateway/waiting_recovery_test.go`.
