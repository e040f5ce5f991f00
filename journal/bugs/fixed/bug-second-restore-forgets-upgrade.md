# A second run of a restore forgets the upgrade

State: fixed

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md), which brought this bug.

**How it showed.** A restore of older backups was run again with the key that it had lacked, or with a later backup. Retries were then stored twice.

**Cause.** That run replaced the history, and only the first run recorded the upgrade.

**Fix.** Each run that replaces the history records it.

**Test.** `TestARestoreThatLaterGetsItsHistoryKeepsTheUpgrade` in `cluster/control`.
