# A date inside a printed object or a quoted value moves its line

State: fixed

**Found by** an independent test of parsing.

**How it showed.** `INFO saved Order(date=DATE)`, `WARN msg="DATE is past"` and `INFO payload {"due":"DATE"}` were stored at that date, so the last 30 minutes lacked them.

**Cause.** Only the word before a date could show that it was mentioned.

**Fix.** A date is passed over inside a printed object, a pair's list or quoted sentence, or JSON behind a level, unless its name is one for the time of logging. So is one that is the subject of a record's message, or the value of a pair such as `created_at` once the message has begun.

**Cost.** A log that gives its own time such a name needs `--time-field`. Gateways keep the old reading until cluster version 5, so old and new ones agree. A retry that crosses that moment [keeps its first dates](bug-redated-retry-crosses-upgrade.md). `ship` is not affected.

**Test.** `TestADateInsideAValueMovesNoLine` in `internal/write/intake`, and `TestAMentionedDateMovesNoLine` in `internal/write/ship/parse`.

**What went wrong.** The first fix took their own time from ten ordinary layouts, as an independent test showed. So `INFO Booking(time=DATE)` and `msg=shipped pickup=DATE` [still give their date](../undecidable/bug-lines-with-two-histories.md): they are spelled like those.
