# An export, or a long line, hangs the page

State: fixed

**Found by** an independent tester of the page.

**How it showed.** An export waited with no warning on a frozen gateway. "Show all" on 400,000 combining accents froze the tab for
minutes.

**Cause.** An export's only bound was its timeout of an hour. A browser is very slow to lay out that many marks on one letter.

**Fix.** An export with no line for 5 s probes the gateway, and fails if that takes 15 s. Marks past the 30th on one letter are
spelled out.

**Cost.** None.

**Test.** `TestAnExportTellsOfAFrozenGateway` and `TestAPileOfAccentsIsSpelledOut` in `web/truth_test.go`.
