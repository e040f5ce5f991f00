# An expression with two numbers that start alike misses lines

State: fixed

**Found by** `TestRepetitiveLinesAgreeWithThePlainMatcher`, in 2 of about 80,000 queries, before any release wrote version 3 of the segment.

**How it showed.** `/status=5\d\d in 5\d ms/` counted 1,976 of 3,000 lines that all match, with no error. It took free text, in which the numbers were frequent enough to have [contexts](../../storage/contexts.md).

**Cause.** The expression has two terms that are both "a word that starts with 5", and differ only in the digits that follow. A term was placed in the first phrase that had its word.
So the index was asked for a number of two digits after `=`.

**Fix.** A term at the end of a phrase is placed there only if the two ask for the same digits. The files were right, and need no rewriting.

**Why the tests missed it.** Their expressions were made from words that seldom start alike. A third of the new test's seeds now use only such words.

**Test.** `TestAnExpressionWithTwoNumbersThatStartAlike` in `internal/storage/segment`.
