# `ship` repeats a log that is archived in another directory

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** Rotation to `old/app.1.log.gz`, `2027-01/app-01-09-2027-1.log.gz` or `old/2027-01-09-app.log.gz` stored every line twice.

**Cause.** Three places each had their own idea of a generation's name. Outside the log's directory only suffixes were accepted, so the text was never compared.

**Fix.** A name that would count beside the log counts in its old directories, as does a date before the name. An archive of any name takes a lost log's cursor if its times are unique.

**Cost.** Such an archive waits 5 s if its source is still there.

**Test.** `TestNoNameOfAnArchiveChangesWhatIsStored` in `internal/write/ship`.
