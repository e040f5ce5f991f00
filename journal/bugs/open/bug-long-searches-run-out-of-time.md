# Costly searches over many hours do not finish in 2 s

State: open

**Found by** benchmarks.

**How it showed.** An expression over 12 hours of real logs took up to 2,084 ms on two idle cores. Beside other jobs, 4% of searches over a day were
incomplete, and beside 100 tails up to 8% on untidy lines. These answers are marked partial.

**Cause.** An expression with no rare word in it must be tried on every line, so its work grows with the range.

**What a fix needs.** An index that serves such expressions, or more cores. A longer `timeout` gets the whole answer.

**What failed or was guessed wrong.** The first release completed only 8 to 34% of 30-minute searches on long or untidy lines.
[The second engine](../../storage/engine.md) completes them all on three nodes of two cores.

**Test.** `TestAnExpressionOverTwelveHoursFitsItsDeadline` in `internal/storage/segment`. It counts work, and not time.
