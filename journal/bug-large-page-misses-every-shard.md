# A page of over 16 MiB lists every shard as missing if lines leave it

State: open

**Found by** a review of the guarantees.

**How it showed.** Lines that were never acknowledged are in the first pass over a large `newest` page, and not in the second. The page is partial
with no shard answered, on a healthy cluster. Its `next` reaches the rest.

**Cause.** Such a page is read twice, to find its edge and then to stream it. The second pass may go to other replicas, and the lines that would fill
the page lie before those already sent.

**What a fix needs.** Both passes must read one snapshot, or the page must be spooled to disk. It has not been tried.

**Test.** `TestALargePageThatLosesUnsavedLinesIsComplete` in `internal/read/search`.
