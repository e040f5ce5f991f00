# The quick tests make fewer random trials

**Decision.** Under `-short`, a long random test makes an eighth of its trials, and a slow test that cannot is left out. CI runs all of them in full as well.

**Problem.** `go test -short ./...` is meant to pass in 90 s on 8 cores. As tests were added it had grown to 145 s, with 870 s of CPU.
Eight cores give only 720 s in that time, so neither fake clocks nor more parallel tests could have been enough.

| with the packages compiled, one run each | wall | CPU |
| --- | --- | --- |
| before | 145 s | 873 s |
| an eighth of the trials, and 16 tests left out | 86 s | 451 s |
| 9 of `ship`'s left out too | 79 s | 420 s |

Leaving out twelve more of `ship`'s and `segment`'s brought the CPU to about 405 s. That was timed only while other work took over a third of the cores, at 100 and 106 s.
Compiling and linking from an empty cache took 251 s on two cores, so a first run should take about 45 s more on eight.

**A wrong guess.** Those nine tests added up to 23 s, but `ship` gained only 2 s, since most of them ran in parallel.

**What remains.** `ship` ends last. `go test` starts it late, and about 200 of its tests each wait a little for real files, one after another. Running those in parallel was not tried.
