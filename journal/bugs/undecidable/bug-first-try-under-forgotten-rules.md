# A retry from before receipts repeats if its first try's settings cannot be told

State: undecidable

**Found by** the author of [the fix for such retries](../fixed/bug-retry-from-before-receipts-repeats.md).

**How it shows.** A request was first sent before cluster version 6, and has not been sent since. Its retry is stored twice in two cases:

1. The rules dropped or routed some of its lines, and cannot do so again: they were replaced under 0.4.0 to 0.6.0, which kept no earlier list, or this release reads those lines otherwise. The same goes for an alias or role that moved under those releases.
2. Its alias or role has moved, and its batches have no mark of that. An upgraded gateway writes none while the upgrade rolls.

**The two histories.** In case 2, the earlier dataset has batches with the request's key and body. Either this sender stored them, or another did, by the dataset's own name. The cluster is the same, and in the second history the lines must be stored.

In case 1, the batches' IDs and homes follow from a hash of every line's fate, and the fates are recorded nowhere. Asking every shard for the IDs' first 14 bytes could show that there was a first try. It could not show whether the lines that are absent were dropped or were never saved, so no 200 is right in both histories.
That search was not built: it could only turn a repeat into a refusal, which would lose the unsaved lines.

**Safe behaviour.** The request is stored anew. If a delete lists its batches, it gets 400 instead, so that the lines stay deleted.
That cannot be told for a forgotten dataset, or for forgotten rules if the sender named a `stream`. The first 16 bytes of its IDs are then the stream and the sequence, which other requests may share, and the fates hide the rest.

**Test.** `TestARetryWhoseRulesAreForgottenIsRefusedIfItWouldUndoADelete` and `TestARetryFromBeforeReceiptsCrossesAMoveOnlyByItsMark` in `internal/write/intake`.
