# `ship` sends nothing for many seconds when it first meets thousands of files

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** 4,000 small logs took 13 seconds, where 0.1.0 took half of one.

**Cause.** Each new file was compared with each open one by several regular expressions.

**Fix.** Files that differ in both their family and their first bytes are not compared, and the rest mostly need no expression. Scanning 5,000 files with
one header took 1.5 seconds on a busy machine. The work still grows with the square of their number.

**Cost.** None.

**Test.** None, since it would have to assert a speed.
