# `ship` gives the time of shipping to records whose message has a time

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** `{"log":"2026-06-01T09:00:00Z ERROR one"}` kept its time by curl, and got the present through `ship`. An OTLP export spelled `resource_logs` became one empty line.

**Cause.** `ship` did not read a record's message, and the `time` that it then wrote outranked it at the gateway. It knew only the spelling `resourceLogs`.

**Fix.** A record with no time has its message read as a line, and takes a time that starts it. Both spellings are exports.

**What went wrong.** The first fix took any such time. An independent tester of it found that `2030-01-01 00:00:00 certificate expires` sent that record, and the untimed ones
after it, years ahead. A time over a day after the file's last change is now left alone, and a container runtime's time wins.

**Cost.** The message of such a record is read twice.

**Test.** `TestARecordTakesTheTimeInItsMessageAsAtTheGateway` in `internal/write/ship/parse`.
