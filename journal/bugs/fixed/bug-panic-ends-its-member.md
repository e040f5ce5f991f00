# A request's panic ends its member

State: fixed

**Found by** an independent test of rules at ingest, in which one line killed a gateway.

**How it showed.** The gateway exited, and the sender's retry took the line to the next.

**Cause.** Only `net/http` and a node's searches caught panics, and the first logged them at the level debug. Nothing did so for syslog, RELP, or a goroutine that a request starts.

**Fix.** `base/contain` catches a panic, and logs it as an error with its stack.

| where | what follows |
| --- | --- |
| syslog, RELP | The connection closes, and its round is not acknowledged |
| HTTP, gRPC, the earlier range of `compare` | The reply is broken off |
| A stream's sender, a held upload's wait, a cold download, another gateway's question about documents | That work fails |
| The poll that tails share | Each tail asks for itself |
| Control's reading of a settings file | 500 |

Replicas, stores, the writer of batches and control's changes still stop, since their state may be half changed. So do the connections between members, which carry those, and the goroutines that only call on one.

**Cost.** A panic may leak what its request held without `defer`. Plain syslog has no acknowledgement, so the round that panicked is lost, as it was before.

**Test.** `TestAPanicEndsOnlyItsOwnConnection` in `internal/write/intake`, and the test of `internal/base/contain`. No test provokes a panic in `compare` or the last three rows.
