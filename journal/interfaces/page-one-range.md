# One range for an answer, and the gateway spells filters

**Decision.** The list's first page fixes an answer's time range. The chart, the fields, exports and links then use that range. The page
no longer writes a combined query itself: `/api/v1/parse` adds a clicked filter, and the API spells values that JSON cannot carry.
All the options below were reasoned about, and none was timed. Each fault has a browser test.

## The range

At b2e3646 each request resolved "last 5 minutes" for itself, so one answer showed several totals, and a copied link opened on newer lines.

| option | verdict |
| --- | --- |
| resolve in the browser | a laptop's clock may be minutes off, and the gateway already corrects its own |
| ask the gateway for the time first | a round trip before every search, on the path that matters most |
| **let the counts wait for the list's summary** | chosen. The chart starts one search later, and no longer competes with it |

One range is not enough. Lines that were in flight have timestamps inside it, and arrive afterwards. So a range that ended now is cut one
nanosecond after the newest line shown. Cutting at an old line would hide that the errors have stopped, so the cut is never more than 30 seconds,
or a tenth of the range. A late line older than the newest shown can still join: only a snapshot by arrival would prevent that.
Before any summary, and in a live tail, the browser's clock stands in, corrected by the replies' `Date` header.

## Filters

The page looked for `OR` outside quotes with a regular expression, and `a"b OR x OR c"d` fooled it. Always adding parentheses fails too, on pasted
text such as `x OR f(y`. The gateway now tries spellings from the plainest up, and takes the first that parses to the old conjuncts and the new one.

For invalid UTF-8 we considered lone surrogates in the JSON, as Python does. Strict JSON readers refuse those. `quoted` is an extra member,
present only for such values, so other lines cost one flag more to render.
