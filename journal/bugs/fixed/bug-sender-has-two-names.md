# One sender gets two shares by using two ports

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** The same sender had a different name on each port.

**Cause.** Each port named its callers in its own way.

**Fix.** All ports give a sender the same name.

**Cost.** None.

**Test.** `TestASenderHasOneNameOnEveryPort` in `internal/write/intake`.
