# `ship` cannot always tell that a log was overwritten with the same bytes

State: undecidable

**Found by** a review of what earlier fixes left open.

**How it shows.** Between two looks, these histories leave the same file.

| the text is new | it is not |
| --- | --- |
| `job > log; touch log` | `touch log` |
| `job > log; cat log` | `touch log; cat log` |
| `(job; more) > log` | `more >> log` |

**Safe behaviour.** A log that one run of a job could have written is sent again: [a short one](../fixed/bug-ship-skips-rewritten-log.md) always, and [a long one](../fixed/bug-ship-skips-long-rewritten-log.md) if it was surely written.
The last row has no safe side, since every append would repeat the whole log.

**Test.** `TestALogThatIsRefilledWithTheSameWordsIsSentAgain` in `internal/write/ship`.
