# `stats values(f) by g` passes its deadline

State: fixed

**Found by** an independent test of statistics at their limits.

**How it showed.** With `values` as the first function, 6,000 groups took 4 s of a timeout of 2 s, and gave 185 rows.

**Cause.** Rows are ranked by their first function, and each comparison spelled both whole lists as JSON.

**Fix.** A row's place is worked out once, from the first 1,024 bytes, and that work is counted. The query is now complete in 1 s.

**Cost.** Up to 1 KiB for each row that is ranked by text.

**Test.** `TestRankingByAListSpellsEachListOnce` in `read/search`.
