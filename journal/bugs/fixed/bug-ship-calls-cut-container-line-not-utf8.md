# `ship` says that a container's cut line is not UTF-8

State: fixed

**Found by** a test of the real programs.

**How it showed.** containerd cut a long line inside a character. `ship` joined the parts rightly, but advised `--encoding windows-1252`, which would have garbled every such line.

**Cause.** It checked the file's bytes before the parts were joined.

**Fix.** If that quick check fails, it checks the lines that it has made. A line that is marked `line_cut` does not count, since a truncation can end inside a character too.

**Test.** `TestACharacterThatIsCutInTwoIsNoSignOfAnotherEncoding` in `internal/write/ship`.
