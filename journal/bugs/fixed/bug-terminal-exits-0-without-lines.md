# Commands leave lines out, and exit 0

State: fixed

**Found by** an independent test of the terminal.

**How it showed.** `-C` printed no neighbours of a quiet host. A tail that began late exited 0. `ship '[!d]*'` sent the files that it excluded.

**Cause.** `-C` looked only an hour each way, and no help said so. The late start was only a warning. Go negates a class only with `^`.

**Fix.** `-C` looks as far as the range is long, as its help says. The tail prints a gap and exits 3. `[!` negates, and a named class is refused.

**Cost.** `-C` reads more over a long range.

**Test.** `TestContextLooksAsFarAsTheRangeIsLong` and `TestATailThatBeginsLateTellsOfItsGap` in `cmd/shardlight`, and `TestAClassMeansWhatItDoesInTheShell` in `internal/write/ship`.
