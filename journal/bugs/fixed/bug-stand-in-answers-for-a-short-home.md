# A partial sum lacked lines of a shard that it listed as answered

State: fixed

**Found by** [the simulation's statistics](../../testing/simulated-sums.md), in 2 of 2,000 seeds. Reading the code then showed the same fault in counts by a field.

**How it showed.** A partial answer must have the lines of each shard that it lists as answered. Statistics lacked some rows of a diverted batch, and listed the stand-in that had saved it. Complete answers were right.

**Cause.** The batch lay on its home too. The home's first reply said so, and the gateway therefore left out the stand-in's copy. But that reply had only the first page of the home's groups, or only its largest values, and the rest never came.
Only the home was then named as missing.

**Fix.** The stand-in is missing too. Adding its copy instead would count twice those of the batch's lines that the home did send, and a partial count may never be too high.

**Tests.** `TestAStandInIsMissingIfItsBatchIsLeftToAHomeThatStopsShort` in `read/search`, for both kinds of question, and a planted bug in the simulation.
