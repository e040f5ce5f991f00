# The terminal's tail and Loki's have a hole after their backlog

State: fixed

**Found by** an independent test of the clients.

**How it showed.** A sender's clock was 1 s ahead. `tail --newest 20` printed 20 lines, lacked the next 40, and went on with exit 0. Loki's tail did the same.

**Cause.** The backlog ended at "now" by timestamp, and the tail starts by arrival. [The page's fix](bug-live-misses-lines.md) had not reached these two readers.

**Fix.** Both also show the stored lines that are dated up to 26 hours ahead. Past 1,000 of those, or if that search is not complete, they tell of a gap.

**Cost.** One more search as a tail begins, and a backlog can have more lines than were asked for.

**Not chosen.** One search for the newest lines with no end would leave no hole either, but one wrong clock would push every other sender out of the backlog.

**Tests.** `TestATailsBacklogHasTheLinesThatAreDatedAheadOrAGap` in `cmd/shardlight`, and `TestTail` in `internal/read/loki`.
