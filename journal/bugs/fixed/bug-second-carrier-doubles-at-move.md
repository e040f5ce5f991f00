# A retry by a second role or alias is repeated at a move

State: fixed

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md), which brought this bug.

**How it showed.** A request came by one role, and then by another. Both roles moved, and the next retry was stored in the new dataset too.

**Cause.** A batch names only its first carrier, and any other counted as a sender that had stayed.

**Fix.** It also counts if that carrier now leads where the retry does. If the first carrier has stayed, [nothing can tell](bug-old-batch-does-not-show-its-sender.md), and the request is stored.

**Test.** `TestARetryIsStoredOnceIfItsFirstCarrierHasMovedWithIt` in `write/intake`.
