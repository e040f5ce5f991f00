# A mask replaced a level or a host that equalled a masked value

State: fixed

**Found by** a review of masks.

**How it showed.** With `user=\S+`, a line whose `user` was `error` lost its level, so a later rule on the level could drop it. The same befell `host`.

**Cause.** Those were taken for copies of any field with the same value.

**Fix.** They follow only the fields from which ingest fills them, as `service` does.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `model/rules`.
