# One value's spellings are split, or two values joined

State: fixed

**Found by** trying the questions of an outage.

**How it showed.** `stats … by level` had rows for `ERROR` and `error`, which the terminal's `count` sums. `version:"2.10"` found 150,000 lines for a true 9,965, since it also found 2.1.

**Cause.** Groups went by bytes. A filter compared numbers by value, quoted or not.

**Fix.** Nodes take `level` in lower case for statistics, since a client cannot merge percentiles afterwards. They do so for counts and lists of values too: at first only the terminal's text summed those, so its JSON, the API and the page disagreed with it. The page filters by `level=`, which takes any letter case. A quoted number, duration or address matches only that spelling. An unquoted one gets a hint if another spelling matched.

**Options.** Reading quoted operands as plain text would let `exit:"1"` find `-1` and `1.5`. So quotes only narrow what the unquoted filter finds.
A probe for every unquoted number would read the whole range again for each `status:500`. So for plain integers and IPv4 addresses, a gateway asks once a minute whether the field has any unusual spelling, and probes further only if so.

**Limit.** Like other hints from the data, this one can be absent.

**Tests.** `TestQuotesMeanThatSpelling` in `internal/model/query/syntax`, `TestTermsAgreeWithThePlainMatcher` in `internal/model/query`, and `TestACompleteAnswerDoesNotMislead` and `TestLevelsThatDifferInLetterCaseAreOneGroup` in `internal/read/search`.
