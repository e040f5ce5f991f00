# A control member once died of a signal as it started

State: not reproduced

**Found by** a run of `TestTwoOldDisksAreNoticed` with the race detector, on a crowded machine. The cluster was still forming, so none of the test's faults had been made.

**How it showed.** `c0` exited with status 2. Only its log's last line was kept, `gs 0x0`, with which Go ends the registers after a fatal signal. A panic or a reported race prints none.

**What was tried.** 194 clusters were started with the race detector, four at a time on six cores of a machine whose load passed 400. None of their 582 control members crashed.
A member that may start only 6 or 10 threads dies with just that status and last line, after `pthread_create failed`. But so would one that got any other fatal signal, and nothing shows that the machine had run out: at a load of 490 it had 5,000 threads of 32,768.

**If it happens again,** the test prints the start of the crash, which names the signal.
