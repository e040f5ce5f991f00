# A backup to `10.0.0.5:/backups` goes to a local folder of that name

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** `backup` reported success for `10.0.0.5:/backups/monday`, `[fd00::5]:/backups` and `nas:2027-01-07`, and made a local folder.

**Cause.** The test for a remote place wanted a letter first, and excused any digit after the colon, for names such as `logs-10:00`.

**Fix.** Addresses are refused too, and a colon is excused only inside a time of day.

**Cost.** A local name such as `daily:1` now needs `./` before it, as the error says.

**Test.** `TestARemotePlaceIsRefused` in `internal/cluster/backup`.
