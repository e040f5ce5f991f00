# `ship` reads a zone such as CST as the machine's own, and says nothing

State: fixed

**Found by** a review of the code of `ship`.

**How it showed.** Such a line could be stored hours from its time.

**Cause.** Several places use the name, so it counts as no zone.

**Fix.** Without `--time-zone`, ship counts those lines for each file, and says so.

**Cost.** None.

**Test.** `TestLinesWithAZoneOfSeveralPlacesAreCounted` in `internal/write/ship`.
