# A change to parsing makes a keyed retry lose or repeat lines

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** In a trial with two added fields, the retry of a half-stored 2 MB request lost 23 lines, or repeated 23.

**Cause.** A batch's ID came from the raw request, but the cuts between batches fell by parsed size.

**Fix.** Requests are cut by the sizes that 0.1.0 gave their lines, and batches that still differ take other IDs. See
[where a keyed request is cut](../../ingest/keyed-cut.md).

**What failed or was guessed wrong.** The reader of times was assumed to stay as it was, and had to change.

**Cost.** About 200 lines of code and the old reader of times are frozen. A retry across the upgrade whose times are now read differently may be
stored in both forms.

**Test.** `TestKeyedRetriesAcrossReleases` in `internal/write/intake`.
