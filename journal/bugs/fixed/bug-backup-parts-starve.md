# Six parts of a backup starve each other, and all fail

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** On a healthy, idle cluster behind slow links, six `--part`s through one gateway all exited 1 after 61 s. Two parts finished.

**Cause.** A gateway refused a 17th request. The command took any refusal for a failed replica, and started the shard's file over, so no file ever ended.
The abandoned snapshots then filled the nodes too. The minute of patience also ran from a shard's first failure, however much was copied since.

**Fix.** Reads wait their turn at the gateway, in order. What is still refused for load gets 429, on which the command repeats that one call, for as long as it takes.
Headway between two failures renews the patience, up to ten times, so that a shard which always fails at one place still ends.

**What was weighed.** A restore's writes do not wait at the gateway. Their unread bodies would fill an HTTP/2 connection's window, and stall the writes that were let in.

**Cost.** None.

**Test.** `TestReadsBeyondTheLimitTakeTurns`, `TestABusyRefusalRepeatsTheCallAlone` and `TestFaultsFarApartDoNotAddUp` in `internal/cluster/backup`.
