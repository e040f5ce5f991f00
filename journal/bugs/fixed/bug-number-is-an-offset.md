# A signed number after a time with no zone is read as its offset

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `2027-01-08 00:33:54,123 -12.5 C in reefer` was stored 12 hours late. So were lines that go on with `+10%`, `+12 ms`, `-1234-ERROR` or `-10.0.0.1-`. The false offset overruled `--time-zone` and a container runtime's time.

**Cause.** Only a digit or a letter after the number showed that it was no offset.

**Fix.** In a line, it is none if a fraction, `%`, `°` or a usual unit follows, or if it is four that no zone has.

**What failed.** Two digits between dashes were taken for no offset too. An independent tester showed that this moved PostgreSQL's `16:51:25 -03-1234 LOG:` by three hours, so that rule was undone.

**Limits.** `+12 apples` has the shape of PostgreSQL's `+12 postgres`, and `-1200-ERROR` that of a real offset. Both are [still offsets](../undecidable/bug-prose-looks-like-a-header.md).

**Tests.** `TestWhatFollowsALinesTimeDoesNotMoveIt` and `TestAnOffsetMayHaveAnyColumnAfterIt` in `internal/write/intake`, and `TestAQuantityAfterATimeIsNoOffset` in `internal/write/ship/parse`.
