# A rate for a mistyped name is accepted in silence

State: fixed

**Found by** typing `admin rate flet 1MB/s` for the token `fleet`. Nothing was slowed.

**Cause.** Tokens are signed offline, so a cluster has no list of their names.

**Options.** A refusal would forbid a rate for a sender that has yet to start. The names that one gateway has seen would give a false warning whenever the sender uses another.

**Fix.** Each gateway's heartbeat names up to 500 senders that it has let in. Control sets the rate, and warns if no gateway has seen the name, or if `off` names no rate. The warning gives the nearest name.

**Test.** `TestATokenIsCountedAndSlowedAlone` in `internal/server/gateway`.
