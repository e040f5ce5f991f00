# Common shippers lose or repeat lines, some with our own configurations

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A JSON array was stored as one line, winston-elasticsearch got 400, and Python's syslog frames were joined. By their source, Vector
0.57 dropped every line, and the Collector resent its files at each restart.

**Cause.** The endpoints had been tried with few senders, and the documented configurations not across a restart.

**Fix.** The endpoints take what these senders send, [the configurations](../../../docs/shippers.md) are corrected, and refused senders are counted and
alerted on.

**Cost.** The configurations must be copied again.

**Test.** `TestARestartedCollectorRepeatsNothing`, `TestPythonsSyslogHandler`, `TestThroughNginx` in `internal/write/intake/senders`;
`TestFluentBitGetsAReplyThatItCanRead`, `TestOtherPathsAndEncodings` in `internal/write/intake`. Vector, Filebeat and Fluent Bit themselves are not
run.
