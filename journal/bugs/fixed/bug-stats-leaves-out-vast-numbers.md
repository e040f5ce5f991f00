# `stats` leaves out very large and very long numbers, in a complete answer

State: fixed

**Found by** a review of the changes to the docs, which had come to excuse it.

**How it showed.** Over 1, 2, 3 and twice `1e999`, `max` was 3 and `p50` was 2, marked complete. A number of over 400 characters was left out too.
A sum past 1.79e308 was `null`, as if there were no numbers, and ranked last. A percentile above 1.3e308 was up to 30% off, and one under 2.3e-308 was 0.

**Cause.** A value counted as a number only if it fitted a 64-bit float, though a query compares numbers of any size.

**Fix.** Every number counts, so a result that fits is right: the `min` and `p50` above, or the sum of `1e999`, 7 and `-1e999`. A result that does not fit is ranked as an infinity,
and if its row is given, it is `null` and the answer is partial. So is a sum with a number of over 2,000 characters, whose cost would grow with the square of that.

**What the first fix broke.** Go's `strconv` can misplace the point of a number with over 800 digits before it, so `max` was wrong by many powers of ten. Such a number is now respelled first.

**Rejected by reasoning.** Writing `1e999` in the reply would fail in every released Go client. Refusing the query would let one line hide all other rows.

**Cost.** Such an answer is partial and fails a scrape, until a filter leaves the lines out. During an upgrade, older nodes still leave the numbers out.
An older gateway that gets one from a newer node gives an error for `max`, and a `null` for `sum`.

**Test.** `TestNoNumberIsLeftOut` in `internal/model/agg`, and `TestAResultBeyondAFloatMakesTheAnswerPartial` in `internal/read/search`.
`TestSumsDoNotRound` had expected `1e999` to be left out, and now expects it to be added.
