# Lines that went cold in a second archive could not be read

State: fixed

**Found by** an independent test of the archive.

**How it showed.** One dataset's cold lines expired, and the cluster moved to an empty archive. Another dataset's older lines then went cold there, and a count was partial with 0 of 500.

**Cause.** Of two boundaries that named different archives, the one with the later times won. That was the old archive's, though its lines had expired.

**Fix.** A replica whose old boundary has expired begins a new era, which outranks it. See [One archive and one history](../../cluster/one-history.md).

**Cost.** During an upgrade, no line goes cold in a second archive.

**Test.** `TestLinesGoColdInASecondArchive`, which also moves to an old copy of the same archive.
