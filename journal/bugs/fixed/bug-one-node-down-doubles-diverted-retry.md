# One dead node hid a diverted first try from its retry

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md).

**How it showed.** Keyed requests were diverted, and the cluster healed. One node of a stand-in died, and the rules changed. Retries 2 to 3 s later stored up to 18 of 180 lines twice.

**Cause.** A survey learned of a shard's diverted batches only with its last word, which waits until control drops the dead node. Questions wait 2 s for a survey, and then went without that stand-in.

**Fix.** A survey takes the diverted times from each replica's answer as it comes.

**Cost.** A keyed request with lines among those times waits for that stand-in's no, as it does for its home's. [A stand-in of which no holder answers](bug-first-try-on-a-dropped-node.md) is still out of sight.

**Test.** `TestADivertedFirstTryIsFoundBesideADeadNode` in `write/ingest`.
