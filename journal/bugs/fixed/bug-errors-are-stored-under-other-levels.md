# `level:error` missed errors from journald, Kubernetes and others

State: fixed

**Found by** a test of the real programs.

**How it showed.** Four kinds of error had another level, or none: a service's output in journald, a line whose sender said `DEFAULT` or `unknown`, Kubernetes' JSON, and winston's coloured level, which was also counted apart.

**Cause.** Any value under one of the level's names counted as the sender's choice, and was stored as it came.

**Fix.** A transport's default and a word that means no level [give way](../../ingest/precedence.md) to what the program wrote. Kubernetes' records get a level from `v`, and colours are removed.

An independent test then found what that fix had missed. Kubernetes' and MongoDB's JSON kept a default that stood in the same record, such as a Loki stream's label. So did Google's `jsonPayload.level` beside `DEFAULT`, and Docker's syslog driver made every line on stderr an error.
The fix had also made an error of any Go record with a `caller` and a time in milliseconds. Kubernetes' callers have a directory, which is now required unless the record has `err`.

**Test.** `TestTheProgramsLevelOutranksItsTransports` and the three tests after it, `TestALevelUnderNoUsualNameOutranksADefault` and `TestDockersSyslogDriverHidesNoLevel`, in `internal/write/intake/normal`.
