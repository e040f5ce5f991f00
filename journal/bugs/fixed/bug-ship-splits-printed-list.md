# `ship` splits a printed list into backdated lines

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A JSON log has the line `{"orders":[{"date":…},{"date":…}]}`. Each order is stored as a line, on its own date, and the name `orders` is dropped.

**Cause.** Any object whose only member is a list of objects with times passes for an export, such as `{"Records":[…]}`.

**What failed.** A fix kept such a list whole after a logger's line. An independent tester showed that it broke real exports: once a page ended in a record with a message, later pages were each stored as one line, at that record's time. Ignoring a page's own records would still break an export under a logger's heading, which has just the shape of a printed list. The fix was taken out.

**Fix.** Only a name decides: `Records`, or one that `--records` gives. Any other list stays in its line, and a notice names the flag if its objects have times. An indented list of over 1 MiB is still cut into its objects, since no event may be that long, but they do not take their own times.

**Tests.** `TestAListThatALogPrintsStaysOneLine`, `TestALongPrintedListLendsNoTime` and `TestAnExportsPagesAreSplitWhateverComesBefore` in `internal/write/ship/parse`.
