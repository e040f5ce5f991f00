# `ship` takes other hosts' archives for copies

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** Three hosts ran one job on one schedule, and their logs were collected as `fleet/HOST/backup.log.1.gz`. Only the first was sent.

**Cause.** Two whole seconds counted as proof of a copy for a file of the same name in any directory.

**Fix.** Such times count only within one log. Any other file needs a time finer than a millisecond, or eight different fractions. A file that was skipped in another directory without that proof is now sent.

**Cost.** A log with whole seconds that is copied to another directory, and not truncated, repeats with a notice.

**Test.** `TestAnotherHostsEqualLogIsNoCopy` in `internal/write/ship`.

**What failed.** One fraction of any kind was considered, but among thousands of hosts two often start in the same millisecond.

**Found in the fix.** The first fix repeated a generation that was moved to an old directory by copying. Such a copy now waits for its source to go.
