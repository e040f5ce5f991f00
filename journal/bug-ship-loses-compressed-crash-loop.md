# `ship` can lose a generation of a crash loop that is compressed twice in quick succession

State: open

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, a program wrote the same lines with no times in each generation, and logrotate ran twice within a second, with `create` and `compress`.
One generation was never sent, in 7 of 12 runs. With different text in each generation, none was lost.

**Cause.** Not traced. Two archives fit the one cursor of the deleted file, and one of them is probably taken for its copy as well as the other.

**Fix.** None has been tried.

**Test.** `TestACrashLoopThatIsCompressedTwiceBetweenLooksLosesNothing` in `internal/write/ship`.
