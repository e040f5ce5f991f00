# A pasted option or negative number misses its line after some punctuation

State: fixed

**Found by** an independent tester of the whole system.

**How it showed.** `-m 644` missed the lines ``ran `-m 644` ok`` and `ran “-m 644” ok`. `-12` missed `balance $-12` and `x/y 1/-12`. With a space before the minus, all were found.

**Cause.** `minusStarts` in `as_typed.go` listed what may come before a minus that starts an option or a number, so that `-5` does not find `web-5`. It was a short ASCII list, without the backtick, curly quotes, `$` or `/`.
By its code, e68efe6 found these lines, and d5d580f lost them.

**Fix.** It lists what may not come before: a letter, mark or digit of any script, `_` and `-`. A list of what is allowed will always lack something, and here a lack is a missed line.

**Cost.** `-5` as a negation keeps a few more lines, such as one with `pool[1]-5`. `-"5"` leaves them out.

**Test.** `TestAPastedMinusFindsItsLineAfterAnyPunctuation` in `internal/model/query/syntax`. `TestSyntaxGainsOnlyLinesThatSayWhatWasTyped` has the lines that must stay out.
