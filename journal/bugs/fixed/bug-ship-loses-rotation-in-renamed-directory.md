# `ship` loses lines if a log is rotated and its directory renamed before it looks

State: fixed

**Found by** an independent tester's random runs of logrotate.

**How it showed.** A log was rotated, and then its directory was renamed and replaced, all between two of `ship`'s looks or while it was stopped. A copy's unread lines, and the log's new ones, were not sent.
After a truncation `ship` reported that no copy was found. After a renaming it said nothing. 5369d50 has this too.

**Cause.** In a [renamed directory](bug-ship-loses-renamed-directory.md), `ship` followed only the files that had a cursor. No pattern names the others, so they counted as nobody's generations.

**Fix.** Once another directory has the name, and its files have their cursors, `orphans.go` searches the old one, once. Each file is judged by the name that it had. It takes over a cursor by the usual rules, or gets a new one, past any text that was copied to the new directory.
The search comes last, so it changes nothing for a file that was found before.

Of 700 random runs of logrotate with renamed and copied directories, 185 lost lines before and 112 after. None lost more. Of 2,000 further runs, those that seemed worse were timing, the same for both programs on replay, or had a loss replaced by a smaller repeat. In those of the 112 where `ship` ran without `--follow`, the directory was replaced twice between two runs.

**Tried first.** The first version knew only the usual names of generations. It took `app.1.log` for a log of its own and repeated it, in 3 of 400 runs. It now learns names in the old directory too.
The second let the old log skip text that a file of the new directory had, before that had a cursor. That file then skipped it too, as copied, and one run of 400 lost a line. Now only an open file counts, and a newly learnt name brings another look first.

**Cost.** One more `statx` of each log's directory at every scan. [One case remains](../undecidable/bug-ship-loses-unseen-directory.md).

**Tests.** `TestALogMayBeRotatedJustBeforeItsDirectoryIsRenamed`, `TestARenamedDirectorysUnseenGenerationsAreSentOnce` and the others of `strays_test.go` in `internal/write/ship`.
