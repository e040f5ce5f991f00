# A precise retry is stored twice across a delete of other lines

State: fixed

**Found by** a review of the fault model.

**How it showed.** Any delete between two tries of a request with no key had both stored.

**Cause.** [Its key](../../ingest/own-keys.md#the-key) covers every delete, so that lines which are sent again after theirs are kept.

**Fix.** A gateway asks for the request under its keys from before each of the last four deletes, if those came after its lines. It keeps such a key only if a replica with every delete has each batch, with no line deleted. In doubt it stores the request anew.

**Cost.** A round trip for each such delete, for backlogs and for a minute after it.

**Test.** `TestAPreciseRetryIsKnownAcrossADeleteOfOtherLines` in `cluster/backup`, and `TestAPreciseRetryCrossesAMoveAndADeleteOfOtherLines` in `write/intake`.
