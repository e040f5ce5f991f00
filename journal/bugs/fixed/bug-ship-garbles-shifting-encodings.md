# `ship` garbles one line in each read of ISO-2022-JP

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With `--encoding iso-2022-jp`, 8 of 100,000 lines that start with Japanese text were stored as ASCII noise, and `ship` exited 0.

**Cause.** To find where a line ends in the raw bytes, `ship` decodes up to there. The decoder also took the next line's escape sequence, which makes no text. The next read began after it, with a new decoder.

**Fix.** In ISO-2022-JP and HZ, the cursor stops at the newline.

**Test.** `TestAnEncodingThatShiftsIsReadAcrossReads` in `internal/write/ship`.
