# Parsing a legal query took seconds or minutes, past its deadline

State: fixed

**Found by** independent testers of reads.

**How it showed.** An expression with many case-folded ranges took 6 to 9 s to parse, on the gateway and again on the nodes. A `/` and
16,000 `[:` held a gateway's core for over 150 s, even after its client had left.

**Cause.** Parsing cannot be interrupted, and its work had no bound. The search for the end of a class was cubic.

**Fix.** The parser bounds its work, and refuses a query that would pass that. It estimates an expression's cost from its text, before
compiling it. It counts the bytes in which it looks for the end of a quote or an expression.

**What failed or was guessed wrong.** The first fix made one search linear, but each of a thousand terms could still search the rest of
the query. Random repeats of syntax found cases of 0.3 s.

**Cost.** A long query with dozens of terms that open a quote or a class and never close it gets 400.

**Test.** `TestExpressionsThatAreSlowToParseAreRefused` and `TestLookingForAnEndIsBounded` in `internal/model/query/syntax/cost_test.go`.
