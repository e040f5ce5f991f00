# A keyed retry with a far time in a message brings back a deleted line after an upgrade

State: fixed

**Found by** an independent tester of the fix for [keyed retries that cross an upgrade](bug-retry-across-upgrade-undoes-delete.md).

**How it showed.** A gateway of 5369d50 saved a keyed request with a password, and the line `2030-01-01 00:00:00 certificate expires`. The password was deleted. After the upgrade, a retry brought it back.

**Cause.** That line [no longer takes the far time](bug-message-dates-its-neighbours.md), so its batch has another ID. Only the IDs of 0.1.0 were looked up.

**Fix.** If a keyed request has such a time, and any line has been deleted, it is also read by the earlier rule. If a delete names one of those batches, it is saved in that form.

**Cost.** In a cluster with deletes, such a request is decoded up to three times.

**Test.** `TestADeleteCoversARetryOfARequestWithAFarTime` in `internal/write/intake`, with the ID that 5369d50 gave.
