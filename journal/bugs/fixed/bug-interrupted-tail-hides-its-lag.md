# A tail that is interrupted while behind exits 0

State: fixed

**Found by** an independent test of the clients.

**How it showed.** Ctrl-C on a lagging `tail` gave no warning, and exit 0. The manual promises exit 3 for a tail that ends while behind.

**Cause.** Only the end of `--timeout` was checked for lag.

**Fix.** Every end is.

**Cost.** None.

**Test.** `TestATailThatIsInterruptedWhileBehindSaysSo` in `cmd/shardlight`.
