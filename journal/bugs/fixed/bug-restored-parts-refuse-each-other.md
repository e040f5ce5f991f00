# The parts of one restore refused each other's lines

State: fixed

**Found by** an independent test of restores.

**How it showed.** Eight commands each restored one part, beside a frozen node. Six were refused since "this cluster holds lines", and answers were complete without them.

**Cause.** `beginRestore` asked whether a request continues a restore before its slow check for emptiness, and not after. Another part began and wrote meanwhile.

**Fix.** It asks again when the check fails. A part is recorded before its first line, so whoever finds that line finds the record too.

**Test.** `TestAPartIsNotRefusedForTheLinesOfOneThatBeganMeanwhile`.
