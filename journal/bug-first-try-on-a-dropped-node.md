# A retry across a change is stored twice if its first try is out of sight

State: open

**Found by** reasoning about [the search for first tries](first-tries.md).

**How it shows.** A request reaches one replica, and is not acknowledged. That node stays down until it is dropped from the shard. A change alters the request's batches, and it is sent again. When the node returns, both tries are there. No line is lost.
By the code, the same holds for a first try that was diverted and has since turned cold, or whose stand-in has been missing ever since the change.

**Cause.** Only a shard's present members are asked, and a survey lists only the diverted batches on the disks of shards that answer.

**Why it is left.** Waiting for a dropped node would refuse keyed requests for as long as it is dead, which may be for good. A fix needs the members to remember each no, and a returning node to give up the batches that they have denied.

**Test.** `TestAFirstTryOnANodeThatWasDroppedIsNotRepeated` in `write/intake` is expected to fail.

**Another way, with no test yet.** A recorded fault run found that a request stored by new rules is doubled by its retry at a cut-off gateway that has the old ones: 9 to 15 lines of 120. By the code, that gateway diverts its division to a stand-in that has not closed to the old rules.
