# A table that lacks rows exits 0

State: fixed

**Found by** a test of the terminal.

**How it showed.** `stats` and `count --by` over 10,001 values printed 10,000 rows and a warning, and exited 0. A script took that for the whole table.

**Cause.** The exit code went only by the shards that had answered.

**Fix.** Both exit 3, as a sort that leaves lines out does. `fields` and `patterns` have a `--limit`, and still exit 0 at it.

**Test.** `TestAScriptLearnsThatATableLeftRowsOut` in `cmd/shardlight`.
