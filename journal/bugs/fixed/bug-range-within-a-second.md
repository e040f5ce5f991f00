# A range between two times of day in one second lasts a day

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `--from 03:50:05.100 --to 03:50:05.900` searched 24 hours and 0.8 s.

**Cause.** The day of the end was chosen by comparing the clocks without their fractions, in the terminal and in the page.

**Fix.** Both compare all nine decimals.

**Cost.** None.

**Test.** Two cases in `internal/display/term/testdata/times.json`, which the terminal and the page are tested against.
