# The check that the fault tool catches a skipped barrier fails by chance

State: fixed

**Found by** a developer, who ran it after a change to replication.

**How it showed.** `TestPlantedBugsAreCaught/skipped-barrier` saw no wrong answer in any of its 12 scenes. A rerun of the same seeds missed in 11.

**Cause.** The scene draws how long a replica is cut off. After about 3 s control drops that replica, and it then answers nothing, with or without a barrier. Only 7 of 20 seeds had a short enough cut,
so 12 fresh ones all miss about once in 200 runs. The product was not at fault.

**Fix.** A new scene, `lose/briefly-lagging-survivor`, ends the cut in time. The test uses it, with the same rule and number of tries. It caught the bug in 12 of 16 scenes on a busy machine, and the unchanged program passed 16 of 16.
The old scene is still run against the unchanged program.

**Cost.** None.

**Test.** `TestPlantedBugsAreCaught` in `tools/fault`.
