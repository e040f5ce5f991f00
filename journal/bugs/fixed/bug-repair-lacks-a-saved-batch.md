# A repair counts though a gateway knows of a saved batch that no replica has

State: fixed

**Found by** the simulation, as part of [two rollbacks that look like one](../undecidable/bug-two-rollbacks-look-like-one.md). A new test found the third form.

**How it showed.** Searches were complete without saved lines, through the very gateway that had saved them, in three ways:

1. Both holders went back, and the gateway still had the mark of only one.
2. Both were rebuilt or replaced again before the marks came.
3. One went back with its memory and passed its mark again, and the other was then rebuilt from it.

**Cause.** A repair excused a mark unless a stored history told against it. Nothing checked that the repair had brought the lines back.
In the third form the history was there, but it has only positions, and so seemed to cover the mark.

**Fix.** A gateway's mark names the batch that it saved. Once the mark's run has ended, a replica [looks for that batch](../../../internal/replication/PROTOCOL.md#saved-batches),
answers nothing while it is missing, and strands the shard if no fellow has it. Each run also records how far a lost peer has copied it, and strands
the shard if a mark's tag differs within that stretch. Fetched batches now come with their sender's horizon, so that one which expires on the way is not taken for lost.

**What failed or was guessed wrong.** Each of these was built as a variant, and fails a test:

- Stranding as soon as one barrier passes without the batch. The absent fellow may have it.
- Demanding the batch until its own arrival expires. The third replica may hold an earlier attempt's copy, which expires first.

**Cost.** 40 more bytes in each of a gateway's marks, of which a write or a search has up to three. After a restart, one lookup in the log for each idle gateway's mark.
With [the tags](bug-revert-outruns-its-mark.md), `BenchmarkBarrier` went from 12.1, 12.7 and 13.4 µs at b30ef7d to 12.6, 14.9 and 16.7 µs at 175a2d6, in alternate runs, and from 2.8 to 3.3 KB allocated.
A sync before a pull by a lost peer, if the log has grown. A shard can be [stranded needlessly](bug-late-retry-strands.md) if a first attempt lay on one cut-off replica for half the retention before
its retry was saved, and that gateway then saved nothing more there until the first copy expired.

**Test.** `TestTwoOldDisksWithOneGatewaysMarkGiveNoWrongAnswer` and the others in `internal/replication/replica/owed_test.go`.

The fault tool's planted bug `unnoticed-rollback` stopped giving a wrong answer with this fix, so its test no longer caught it. It now turns off both checks, and is caught in the first scene.
