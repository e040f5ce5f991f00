# A logger that is named like a level, and stands before the level, is taken for it

State: undecidable

**Found by** an independent tester, as a lead.

**How it showed.** `TIME - TRACE - ERROR - lost` was stored with `level=TRACE`, and `TIME [alert] INFO sent` with `level=fatal`, whatever the lines around them showed.

**Cause.** Layouts put the level before the logger as well as after it, and each line was read by itself.

**What is fixed.** [The place where the layout's other lines have their level decides](../../ingest/doubtful-readings.md).

**The two histories.** The only line of its layout in a request is `TIME - TRACE - ERROR - lost`.

1. A logger named `TRACE` reported an error.
2. A logger named `ERROR` wrote a trace.

**Safe behaviour.** The line's text is stored as it came, so a search for its words finds it. The guess is counted in `shardlight_intake_guesses_total`.
So is a line that [a majority overrules](../../ingest/doubtful-readings.md#minorities). Alone, a first level in capitals stands. A sender that gives the level as a field is not affected.

**Tests.** `TestNeighboursShowAHostAndALevel` in `internal/write/intake/normal`. `TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted` in `internal/write/intake` shows what remains.
