# A delete misses lines that are dated ahead or long ago

State: fixed

**Found by** posting four lines with one address: one recent, two in Paris time with no zone, and one dated 2024.

**How it showed.** `admin delete ADDRESS --from 400d --to now --yes` said "Deleted 1 line", and exited 0. Three remained, although the range was longer than the retention.

**Cause.** A delete had to name a range, which goes by timestamps. Retention goes by arrival.

**Fix.** A delete with no range covers every timestamp. A delete with a range also counts the matches before and after it. An empty `from` or `to`, or `to` alone, is refused, so that an unset variable cannot widen a delete.

**Options.** The count outside could be required, like the count inside. But a range is the way to delete when all of history is too slow to read, or the archive is away. So the delete goes ahead, with a hint that the count failed.

**Tests.** `TestADeleteCoversEveryTimestampOrSaysWhatItSpares` and `TestADeleteWithHalfARangeIsRefused` in `internal/server/gateway`.
