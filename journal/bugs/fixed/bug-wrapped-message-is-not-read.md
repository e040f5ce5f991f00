# A record's message is not read when the record itself comes as text

State: fixed

**Found by** an independent tester of the parser.

**How it showed.** The Collector sent the lines of a Docker log, `{"log":"… ERROR …"}`, as bodies. `level:error` found none of three, and found all through `ship`. So too for the `message` or `log` of JSON lines and `_bulk`.

**Cause.** The gateway took the fields of the record in a body, and dropped that record's own message unread.

**Fix.** That message is read for its level and fields, and so on up to three deep.

**Cost.** Such lines take a further reading, which was not timed, and have more fields. No time is taken from the inner message, since that would change a keyed request's batch IDs. So a wrapper with no time still takes the collector's.

**Test.** `TestAWrappedMessageIsRead` in `internal/write/intake/normal`.
