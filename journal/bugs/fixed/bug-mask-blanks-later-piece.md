# A mask takes a whole later piece of a long line

State: fixed

**Found by** an independent test of [the fix for pieces](bug-mask-misses-text-across-pieces.md), before its release.

**How it showed.** Under `"image":"[^"]*"`, a line of 15 MiB with an image of 100 KB lost its second half.

**Cause.** The rules saw the line's first 64 KiB joined to the piece. A match that was open at the join ran on to the piece's last quote.

**Fix.** A mask searches the head and the piece apart. The space between them goes with the piece: without it, `^\S+` matched there again.

**Test.** `TestNoMatchRunsFromALinesHeadIntoALaterPiece` in `write/intake`.
