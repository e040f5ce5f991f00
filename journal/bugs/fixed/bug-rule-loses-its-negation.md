# A rule loses an unquoted `!` term

State: fixed

**Found by** an independent test of rules.

**How it showed.** `match: !service:pay level:debug` was applied as `level:debug`, and so dropped the lines that it was to spare.

**Cause.** YAML reads the first word as a tag, and the library ignores tags that it does not know.

**Fix.** A settings file with such a tag is refused, with the advice to quote the value.

**Cost.** None.

**Test.** `TestANegationIsNeverTakenForATag` in `internal/model/settings`.
