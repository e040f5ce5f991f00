# A clicked filter gives "Complete, 0 lines"

State: fixed

**Found by** an independent tester of the page.

**How it showed.** A click on a value with a newline or invalid UTF-8 matched nothing. `/login` and the path `/` became one
expression, and a filter bound to only the last branch of some queries with `OR`. A link on an ID that a colour code had joined to
a word found no line.

**Cause.** The page joined text by its own guess at the syntax, had no spelling for some bytes, and found IDs in the text as
shown.

**Fix.** The gateway adds the filter, and checks by parsing that the result means both. Values have an escaped spelling. Only
words of the stored message become links.

**Cost.** A request for each click on a filter.

**Test.** `TestAnswers` in `web/answers_test.go`, and `TestAClickedFilterIsNotReadAsPartOfTheQuery` and
`TestOnlyStoredWordsAreLinks` in `web/truth_test.go`.
