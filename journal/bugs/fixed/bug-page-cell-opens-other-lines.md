# Three ways from statistics opened other lines

State: fixed

**Found by** an independent test of the page.

**How it showed.** A sum of `count() if (…)` opened lines that fail the condition. A step of two `stats` with a subquery opened 4 lines for 3. The link to a line of a step lost its subquery's range.

**Cause.** A condition was not followed through a second `stats`. The subquery that finds a step's groups needs the step's range, but got that of the query's own. Each kind of link was built apart.

**Fix.** The column is followed back through every stage. A first fix lost it at `math`, as a second test found. Such a step opens its wider lines, and says so. One function makes both links.

**Test.** `TestARowLeadsToItsLines` in `web`.
