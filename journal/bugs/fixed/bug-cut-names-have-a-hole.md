# A cut list of field names has a hole

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** The list was marked truncated, but had `zone` after leaving out 90 earlier names.

**Cause.** A name that did not fit was skipped, and later short ones were kept.

**Fix.** A truncated set takes no name from the cut on.

**Cost.** None.

**Test.** `TestACutListOfNamesHasNoHole` in `internal/storage/segment/nameset`.
