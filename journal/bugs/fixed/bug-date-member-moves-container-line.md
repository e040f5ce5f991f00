# A mentioned date moves a line that a runtime or a collector has just stamped

State: fixed

**Found by** a test of the real programs.

**How it showed.** A container's or OTLP line with a member `date` was stored nine days back. So was `processing DATE` over OTLP.

**Cause.** `date` counted like any other name of a time, and over OTLP so did a date after a word.

**Fix.** Both give way to the runtime's or the collector's time, unless they are within a minute of it. At a gateway, that starts with cluster version 5, and [a retry finds its first try](bug-redated-retry-crosses-upgrade.md).

**What is left.** An old file whose own times stand in those places gets the collector's time when it is replayed. Have the collector parse them.

**Test.** `TestAMemberNamedDateMovesNoContainersLine` in `internal/write/ship/parse`, and `TestAMentionedDateYieldsToACollectorsTime` in `internal/write/intake/normal`.
