# The page's filters fail on a field named `_exists_` or `_missing_`

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** "Only" and "Exclude" on such a field gave the error for another tool's syntax.

**Cause.** The gateway refuses those two names unless they are in quotes, and the page quoted only names with odd characters.

**Fix.** `spellName` in `web/assets/lib/filters.js` quotes them.

**Cost.** None.

**Test.** `TestAFieldWithTheNameOfOtherSyntaxCanBeFiltered` in `web`, with the tag `external`.
