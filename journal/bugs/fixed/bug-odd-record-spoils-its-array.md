# One odd element makes an array of records one line

State: fixed

**Found by** an independent test of parsing.

**How it showed.** With one `NaN`, `null`, string or raw tab among 101 records, the request was stored as one line of text.

**Cause.** An array was split only if it was strict JSON, and all objects.

**Fix.** An array that stands alone is split if most of its elements are objects. An odd one is stored as it would be on a line of its own.

**Cost.** None known. These are still kept whole, as one line: an array whose quotes or brackets do not pair, one with no majority of objects, and an odd one inside `{"Records":…}`.

**Test.** `TestAnOddElementSparesItsArray` in `internal/write/intake/normal`.
