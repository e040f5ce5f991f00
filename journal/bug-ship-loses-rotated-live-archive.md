# `ship` loses lines of a log that is written compressed, when it rotates

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `app.log.gz` lost its unread lines when it was copied and truncated, and a whole generation when it was renamed twice unseen. The run exited 0.

**Cause.** Every compressed name was taken for a finished generation, which rotation neither copies nor makes others from.

**Fix.** A compressed name with no number or date may be a log. Its copy takes its cursor once it is truncated, and `app.log.1.gz` and `app.log.gz.1` are its generations.

**Cost.** None.

**Test.** `TestALogThatIsWrittenCompressedMayBeRotated` in `internal/write/ship`.
