# A resend of a rebatched `_bulk` is acknowledged, and not stored

State: fixed

**Found by** an independent test of retries.

**How it showed.** Refused documents were saved within a larger request. That was sent again after a drop rule was withdrawn, after its dataset was removed and added again, or late in the retention. It got 200, and 10 to 20 of its 30 lines were absent.

**Cause.** A gateway took its memory of the merge for proof that those documents were still kept, for up to half a retention and across any change.

**Fix.** The memory counts only under the same rules and datasets, and while a stored copy would stand for a retry. Otherwise the earlier write is made again.

**Cost.** If that write is forgotten by then, or its gateway is dead, its documents are stored twice. Where any retention is under 3 hours, the memory never counts.

**Test.** `TestAResendOfAMergedBulkMakesUpForDroppedDocuments` and `TestAMergeIsNotTrustedOnceItsDocumentsMayBeGone` in `write/intake`.
