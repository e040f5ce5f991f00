# An `apply` with an unchanged archive makes cold reads partial

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Three applies of a file that changed only a quota gave 10 partial searches and 348 downloads of 80 segments.

**Cause.** A file restates each of its entries, and a new revision of the archive made every node start its archivers anew. That dropped their caches and cancelled their downloads.

**What was tried.** Leaving an unchanged archive its revision. An independent test showed that the repeat of an unconfirmed `apply` then changed nothing, so it succeeded without the nodes, and the setting was lost with control's disks. Nor could the file outdo a change that control had forgotten. That was reverted.

**Fix.** The archive is still restated, so it outranks as before. With it goes an `archive-since` entry, which has the revision since which it has been the same, and nodes go by that.
The entry counts only while both have one revision. So a statement by an earlier release, or by `recover`, still makes the nodes read anew. A node of an earlier release keeps the entry unread, and starts anew as it did.

**What was rejected.** Having nodes compare URLs: `recover` restates the same URL to make them read it anew.

**Test.** `TestAnUnchangedArchiveIsNotReadAnew` and `TestAnUnchangedArchiveOutranksAForgottenChange` in `internal/model/settings`.
