# Prose that has the shape of a header gives a plain line a wrong time

State: cannot be fixed

**Found by** the author of the fixes that the table links to.

**How it shows.** A line has no time beside its text, and its first words read as a header. It is stored under the time that they give, so a complete search for the true one misses it. Its text is kept.

**Why no fix is possible.** Each line is recognised by itself, and two programs write the same bytes with different meanings. Only the sender can settle it, by giving a `time`.

| text | is read as | may also be |
| --- | --- | --- |
| [`2027-01-05 10:00:00 +12 apples`](bug-number-is-an-offset.md) | PostgreSQL's offset, and a user's name | a quantity |
| [`INFO backup: 2026-12-15T03:00:00Z`](bug-mentioned-date-moves-a-file.md) | a logger's name, and the line's time | a date that the line mentions |
| [`2027-01-05 10:00:00-12-ERROR-boom`](bug-number-is-an-offset.md) | an offset | a process's number |
| [`INFO Last backup: 2026-12-15T03:00:00Z was whole`](bug-mentioned-date-moves-a-file.md) | a logger's and a function's names, the line's time and its message | a date that the line mentions |

**Test.** `TestProseThatLooksLikeAHeaderDoesNotMoveALine` in `internal/write/intake`.
