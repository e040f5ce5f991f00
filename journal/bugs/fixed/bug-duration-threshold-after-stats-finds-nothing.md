# A threshold on a computed duration matched nothing

State: fixed

**Found by** an independent test of queries.

**How it showed.** `stats p99(took) as p by host | where p>500ms` was complete and empty, and so was `by bin(took, 10s) as b | where b>=20`. An alert with such a threshold never fired.

**Cause.** A comparison matches only values of its own kind. Stages compute in seconds and spell the result as a number, or for a bin as its width is spelled, so the product itself changed the kind.

**Fix.** The parser follows which names are computed, through `math`, `rename` and each `stats`, and respells a filter on one in that value's kind. Nodes see an ordinary comparison, so no format changes.
That alone would have made `p99(took_ms) > 500ms` match nearly every host, since 120 is more than 0.5. The census that comes with every sum shows that the field has only bare numbers, and the query gets 400. So does a count that is compared with a duration.
`math` on lines has no census, and a difference of Unix times is rightly in seconds, so there it is a hint.

**What went wrong.** At first any product was taken for a conversion to seconds. An independent test showed `sum(took_ms) / count()` passing `500ms` for every host. A unit that cannot be followed is now refused.

**Not taken.** Spelling results as durations would break every program that reads them as numbers, and every threshold in seconds.

**Test.** `TestAComputedTimeComparesWithDurationsAndWithSeconds`.
