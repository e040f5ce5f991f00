# Slow readers of sorted lines kill a gateway

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** Ten clients a second asked for 10,000 sorted lines of 3 kB, and read them slowly. None was refused, and the gateway passed 2 GiB.

**Cause.** A round copied up to 32 MiB of lines out of its replies, and gave back the replies' memory. Nothing counted the copy. The rows of statistics had the same mistake: while they were sent, only their number counted, and not their text.

**Fix.** A round takes its replies' memory from the pool before it asks, and asks for less if the pool is crowded. Lines and rows keep their memory until they are sent. A page announces a large cell that follows it, so the gateway has the memory before it asks. Any count whose replies pass their credit needs room for the rest, or is busy.

**Cost.** A crowded gateway sorts in more rounds. One row may take 64 MiB as JSON, and replies 384 MiB beyond their credit.

**Test.** `TestWhatASlowReaderHoldsIsInThePool`, `TestALargeCellHasItsMemoryBeforeItIsAskedFor` and `TestRepliesBeyondTheirCreditNeedRoom` in `read/search`.

**Not chosen.** Admitting every sort with 32 MiB would let a few small ones shut out other searches.
