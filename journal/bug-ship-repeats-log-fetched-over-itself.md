# `ship` repeats a log that is fetched over itself

State: fixed

**Found by** a test of the real programs.

**How it showed.** `scp` or `curl -o` wrote a log again while `ship` looked, and 9,544 lines of 5,050 were stored.

**Cause.** The half-written file passed for one that a loss of power had cut, so the cursor went back and forgot its later checksums.

**Fix.** A file with unique times that is only a start of what was sent must rest for 5 s before the cursor goes back.

**What is left.** Lines still repeat if the fetch stalls for longer, or `ship` sees the file empty.

**Test.** `TestALogThatIsFetchedOverItselfIsStoredOnce` in `internal/write/ship`.
