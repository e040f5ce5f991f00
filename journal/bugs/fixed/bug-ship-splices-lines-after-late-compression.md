# `ship` joins the start of a container's line to another line, after two of the kubelet's rotations

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `order 2 paid by ` was stored with an error from two files later as its rest, and `level:error` missed that error.

**Cause.** The kubelet compresses a generation just before it rotates the next, and does not keep its time. Generations were ordered by that time, and an unfinished line went on in the wrong one.

**Fix.** If a compressor may have given one of a log's generations its time, those with dates in their names go by the dates. Numbers may rise or fall with age,
so where they contradict such times, no line is carried from one generation to another.

**Cost.** None.

**Test.** `TestACutLineGoesOnInTheNextGenerationThoughItsOwnWasCompressedLater` in `internal/write/ship`.
