# The page shortened its subquery's range

State: fixed

**Found by** an independent test of the page.

**How it showed.** A view of 10 lines exported "all 0 lines". Its patterns, its legend and its link found none.

**Cause.** The page ends a range that ends now at the newest line on show, to keep late lines out. The subquery had found its values in later lines.

**Fix.** A query with a subquery keeps the whole range of its first answer.

**Cost.** Lines that were in flight can join such a view's link or export.

**Test.** `TestASubqueryKeepsTheEndOfItsRange` in `web`.
