# A pattern's own query got 400 after a stage

State: fixed

**Found by** an independent test of queries.

**How it showed.** `* | logfmt | where pattern("<#>) <#> tests failed")` was refused as arithmetic.

**Cause.** The check for arithmetic in `where` read quoted text as syntax.

**Fix.** It leaves quoted text out.

**Test.** `TestAComputedTimeComparesWithDurationsAndWithSeconds`.
