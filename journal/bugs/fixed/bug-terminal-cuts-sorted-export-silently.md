# The terminal cut a sorted export without a word

State: fixed

**Found by** an independent test of the terminal.

**How it showed.** From a script, `search -o csv '… | sort by took'` gave 500 of 3,000 rows, exit 0, and nothing on standard error. And `--fields errors.code` was empty where the name led into an array.

**Cause.** The notice was one of those that only a terminal gets. A column read only whole fields.

**Fix.** Unless the query has a `limit`, a cut is a warning, and exit 3. A column reads a name as a stage does.

**Test.** `TestAScriptLearnsThatASortLeftLinesOut` in `cmd/shardlight`.
