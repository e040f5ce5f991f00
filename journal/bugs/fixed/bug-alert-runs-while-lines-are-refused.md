# A rule goes on while its lines are refused

State: fixed

**Found by** an independent test of [the wait for senders](bug-alert-short-outage-outruns-shipper.md).

**How it showed.** Disks were full for 41 s, so writes failed and searches were complete. Panics that were stored afterwards never fired.

**Cause.** A rule waited only once.

**Fix.** A run fails if its gateway has refused lines in the last 10 s, and saved none. It is made up later.

**Cost.** `AlertRuleFailing` then fires in place of new alerts. While only some writes fail, a rule still waits just once, since an overload must not silence it.

**Test.** `TestARunJustAfterAShortOutageWaitsForSenders` and `TestRulesGoOnWhileOnlySomeLinesAreRefused` in `internal/read/alerting`.
