# A mask misses a member whose name a label has

State: fixed

**Found by** an independent test of rules.

**How it showed.** `user=\S+` left the `user` of a JSON line that was pushed with the label `user`.

**Cause.** Ingest had renamed it `user_2`.

**Fix.** A mask also meets a field under its name without `_2`.

**Cost.** A field that was sent as `user_2` is masked too.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `internal/model/rules`.
