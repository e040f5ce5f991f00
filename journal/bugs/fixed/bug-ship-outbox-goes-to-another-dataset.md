# `ship` sends waiting lines to the next command's dataset

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** `ship --dataset payments` was stopped in an outage. The next `ship`, of another file, stored its lines in `default`, and both then exited 0.

**Cause.** Only the client knew the dataset. No request or spool recorded it, nor the token, which also chooses one.

**Fix.** [Each has a destination](../../ingest/ship-destinations.md).

**Cost.** Lines for a dataset that a run cannot reach make it exit 1. A pipe's mistyped dataset takes `--redirect` to correct. A new spool costs two syncs.

**Test.** `TestAWaitingLineGoesWhereItWasReadFor` and `TestASpoolGoesWhereItWasReadFor` in `internal/write/ship`.

**Found in the fix.** The first fix took two tokens that were both read from `/dev/fd/63` for one that had been renewed.
