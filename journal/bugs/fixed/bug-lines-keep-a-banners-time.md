# Lines whose times cannot be read keep a banner's time, with no notice

State: fixed

**Found by** an independent tester of the parser, as a lead. A tester of `ship` showed it on a followed log and on `docker compose logs -f`.

**How it showed.** A log had one dated line, and then lines with only a clock, an ambiguous date or a French month. All took the first line's time, and `ship` said nothing.
While the log was followed and never paused, new lines went on taking it, so a search of the last 30 minutes was complete without them.

**Cause.** A borrowed time ended only with 5 seconds of silence, and only lines that took the time of shipping were reported.

**Fix.** In a pipe or a followed file that `ship` has caught up with, it also ends after 5 seconds in which no line had a time. The time of shipping is then right to within seconds.
In a backlog nothing shows when such a line was written, so it keeps its neighbour's time. `ship` now reports lines in a row that show a clock and do so, and names `--time-format`.

**Rejected by reasoning.** Giving a backlog's lines the time of shipping, or their clock on the banner's day. Either would move the lines of a second logger in a dated file, whose neighbours' times are right.

**Cost.** Lines that come in the first 5 seconds of a run still take the banner's time, with the notice. An old file that trickles through a pipe, with no time for 5 seconds, takes the time of shipping until its next.
Runs without `--follow` read backlogs, so there a banner's time lasts until a silence.

**Test.** `TestABannersTimeGoesStaleInABusyFile`, `TestABannersTimeGoesStaleInABusyPipe` and `TestUnreadTimesUnderABannerAreReported` in `internal/write/ship`.
