# Words after escapes, Hangul, accents, numbers and arrays match wrongly

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** `88-4123` missed `%2F88-4123` and `88-4123을`, `exit:1` found -1, and `tags:=prod` missed an array.

**Cause.** Words were split from the raw text, and every value was compared as text.

**Fix.** Text is folded and then split. Numbers and arrays are compared by their kind. See [what a query matches](../../queries/query-matching.md).

**Cost.** Some queries change their meaning, for stored lines too. The changelog lists them.

**Test.** `TestOnACluster` in `internal/testing/cases`; `TestWholeValuesCompareByTheirKind`, `TestTermsAgreeWithThePlainMatcher` in
`internal/model/query`.
