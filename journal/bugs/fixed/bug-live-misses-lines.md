# A green "Live" lacks lines

State: fixed

**Found by** an independent test of the page in Chromium, beside the API.

| how it showed | cause | fix |
| --- | --- | --- |
| Lines dated ahead were missing | They had arrived before the tail, and lay after the backlog's range | The backlog has every line dated from the press on |
| After a wait of under 2.5 s, lines dated back were missing | The tail goes by arrival, and the backlog by timestamps | After a wait of 0.3 s the backlog has every matching line, or the tail has a gap |
| A tail went on without a dataset that its reader had lost | The cursor named no datasets unless the request did | It has a checksum of each name, and gets 403 once one cannot be read |

The checksums take a place in the cursor that earlier gateways pass over. A removed dataset is refused like a forbidden one, so a cursor cannot be used to learn names.

**What failed.** The first fix also refused another reader's cursor, which is only a place. The cursor now has a checksum of its reader's name too.

**Since replaced.** The first two fixes gave way to [a tail that rewinds](../../interfaces/live-rewinds.md), which also ended what follows.

**What remained.** A line with an old date that arrives within 0.3 s of the press counts as one from before it.

**Cost.** A tail in the page starts with one or two more searches, and over a slow link it usually starts with a gap. A cursor has about 17 more bytes for each dataset.

**Test.** `TestLiveHasEveryLineThatWasSentAfterThePress` and `TestAnEngineerWithTwoRoles` in `web`.
