# `ship` misses the records in the first MiB of a long indented list

State: fixed

**Found by** an independent tester of the parser, as a lead.

**How it showed.** An indented `{"Records":[…]}` of 1.7 MB with 2,000 records gave 766 of them, with no notice. The others' text was one line with a wrong time, and one record was torn.
With `}, {` between the records, as Jackson prints them, none was read.

**Cause.** The whole document was gathered as one event, and an event ends at 1 MiB.

**Fix.** When an indented document reaches that size, `ship` goes back to the outermost array of objects that is still open, and reads its records one by one (`parse/list.go`).
What stands before the array is one line of text, unless it is only the array's name. Smaller documents are read as before.

**Cost.** The cursor has a new member, `in_list`, which earlier releases ignore. A record that is itself over 1 MiB is still text.

**Test.** `TestALongIndentedListIsItsRecords` and `TestALongObjectIsNotCutAtAListThatHasEnded` in `internal/write/ship/parse`.
