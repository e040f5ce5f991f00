# `level:error` missed errors from journald, Kubernetes and others

State: fixed

**Found by** a test of the real programs.

**How it showed.** Four kinds of error had another level, or none: a service's output in journald, a line whose sender said `DEFAULT` or `unknown`, Kubernetes' JSON, and winston's coloured level, which was also counted apart.

**Cause.** Any value under one of the level's names counted as the sender's choice, and was stored as it came.

**Fix.** A transport's default and a word that means no level [give way](precedence.md) to what the program wrote. Kubernetes' records get a level from `v`, and colours are removed.

**Test.** `TestTheProgramsLevelOutranksItsTransports` and the three tests after it, in `internal/write/intake/normal`.
