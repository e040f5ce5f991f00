# Stuck relays make searches partial, though every replica can be reached

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With 36 nodes, packets between the nodes of each zone were dropped. For 2 s, searches lacked 8 to 34 shards. One frozen machine that held three sectors' relays did the same, in 5 of 13 freezes.

**Cause.** No one relay gets half of a search, but several together do. A search that has heard under half of its shards takes the cluster for overloaded, and hardly hedges.
The nodes did not look silent either, since they answered other searches directly.

**Fix.** The gateway notes when each node last said anything through each relay. While a search has heard too few shards to hedge, it repeats directly each request whose path has been silent for an eighth of the timeout.
An overloaded node still answers somebody through the same relay, so it gets no second request.

**What failed or was weighed.** A test that only stopped the relays passed without the fix, since the nodes then fall silent and that has its own rule. It needs direct requests beside the search.
The first fix mended the cut, and made the frozen machine worse: 8 of 8 freezes gave partial answers. The repeated rounds were timed from their first request, so the cluster looked slow, and the frozen nodes' shards were never hedged.
They are now timed from the repeat. Only the tester's script shows that.
Repeating every late relayed request would double the load in overload. A cap for each machine would mend only the frozen machine.

**Cost.** An independent tester starved 33 nodes of processors. With a timeout of 2 s it saw no clear cost. With 800 ms, when the least delay was 100 ms, hedges rose from 7% to 18% of requests,
and partial answers from 249 to 437, beside as many complete ones. The least delay is now 250 ms, which was not measured again. If a whole cluster of over 30 nodes stands still, each waiting shard is asked once more. Each relayed reply takes one more map lookup. It was not timed.

**Test.** `TestASearchGoesRoundRelaysThatAreAllStuck` in `internal/read/search`.
