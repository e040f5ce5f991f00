# Some of the terminal's flags ignore a line's dataset

State: fixed

**Found by** an independent test of the terminal.

**How it showed.** `--fields dataset` was empty, `fields --field dataset` listed nothing, and `--same dataset` mixed datasets.

**Cause.** Each went only by stored fields.

**Fix.** The column shows the dataset. The other two are refused, with the command that works.

**Cost.** None.

**Test.** `TestNoFlagTakesADatasetForAMissingField` in `cmd/shardlight`.
