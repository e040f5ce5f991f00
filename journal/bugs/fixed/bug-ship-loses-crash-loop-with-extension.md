# `ship --follow` loses a crash loop's generation under logrotate's `extension`

State: fixed

**Found by** random runs of logrotate, while [`renamecopy`](bug-ship-loses-renamecopy-generation.md) was being fixed.

**How it showed.** logrotate has `extension .log`, `create`, and `compress` or `renamecopy`. At the first rotation that `ship` sees, the new log starts with all the text of the old. Those lines were not sent, and there was no notice.

**Cause.** `app.1.log.gz` is a name that `ship` has to learn, and it looked at such files only once a cursor was idle. While the deleted log was still open, it saw only the new log, and took that for a longer copy, as rsync brings.

**Fix.** While a deleted file is open, `list` also returns the files whose names are its log's with numbers added. The generation then has the first claim on the cursor.

**Test.** `TestACrashLoopsFirstGenerationMayGetAnUnusualName` in `internal/write/ship`.
