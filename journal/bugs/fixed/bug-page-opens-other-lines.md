# The page opens other lines than it counted

State: fixed

**Found by** an independent test of the page in Chromium, beside the API.

| how it showed | cause | fix |
| --- | --- | --- |
| A point or a bar of a query with a subquery opened other lines | The subquery ran again, on one step | The view keeps the counted range for it, and sends that as `subquery_range` |
| A pattern of 40 lines opened none | The click took the box's text, and a relative range | Every click on a number goes through `search/counted.js`, which takes the counted query and range |
| A row of 5 opened 25 | A filter also matches inside arrays, and other Unicode forms | A quick search looks for such a line. Unless it shows that there is none, stages test the whole value |
| Patterns, Alert and the order ignored typed text | Each changed the state by itself | Whatever asks again asks for what is in the box |

**What was rejected.** A filter on the time, inside the query, would keep a subquery's range too. But every pattern would then be new beside the range before.

**What remains.** A value that is not UTF-8, or has several KiB, gets the plain filter. While a query is being typed, a field's value is added to that.

**Cost.** A click on a value takes one more search, of up to 2 s, and fixes a relative range. A view whose subquery has its own range can be linked to, but not saved.

**Test.** `TestAPartOfAnAnswerKeepsItsSubquery`, `TestAPatternOpensTheLinesThatItCounted`, `TestAValueOpensTheLinesThatItCounted`, `TestARowLeadsToItsLinesAmongArraysAndOtherForms` and `TestWhatIsTypedIsWhatIsAsked` in `web`.
