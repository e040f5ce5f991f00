# A piped container's unfinished line holds back 16,384 records

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [files](bug-ship-holds-stderr-behind-unfinished-stdout.md).

**How it showed.** After one unfinished stdout line in a pipe, none of 5,000 stderr lines was stored. 1df2c7c stored them all.

**Cause.** That fix raised the bound from 1,024 records for all input, though only a file's lines can overtake an unfinished one.

**Fix.** A pipe's bound is 1,024 again.

**Cost.** None against 1df2c7c.

**Test.** `TestAPipesUnfinishedLineHoldsBackOnlyAThousandOthers` in `internal/write/ship`.
