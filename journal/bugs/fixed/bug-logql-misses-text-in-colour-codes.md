# A line filter misses text that overlaps a colour code

State: fixed

**Found by** comparing LogQL's filters with a plain expression on the line that is shown.

**How it showed.** `|= "31m"` missed `ESC[31mERRO`, and `!=` kept that line. In a segment, a filter could also match across a code: the index took `ESC[36muserESC[0m=ann` as proof of `user=ann`.
Of 400 random expressions on coloured lines, 144 missed lines and one found too many.

**Cause.** The index has text without its colour codes, and LogQL means the bytes.

**Fix.** A verbatim leaf tests the bytes alone. Values with an ESC get a second leaf, whose terms leave out what may be a code's end: `merge` asks for `erge`, and `404` for nothing.
A segment lists its strings with an ESC. Only those meet the second leaf, and the index proves nothing of them. In an earlier segment any string may have one, so it is slower there, and still exact.

| option | outcome |
| --- | --- |
| Refuse a filter that may overlap a code | Rejected by reasoning. A code may end with any letter, so that is nearly every filter |
| Use the weaker terms for all values | Rejected by reasoning. A numeric ID would have none, and read every line |
| Test every coloured value | Rejected by reasoning. A service that colours each line would be scanned by every filter |
| **Weaker terms, for the listed strings** | Chosen. A segment without colours says so in its directory, and pays nothing |

**Test.** `TestAVerbatimLeafMatchesTheBytesOfColouredValues` in `internal/storage/segment`, and `TestAPushedLineReadsAndFiltersAsItsText` in `internal/read/loki`.
