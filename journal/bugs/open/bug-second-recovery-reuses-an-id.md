# Two recoveries of control from one old map can give two nodes one ID

State: open

**Found by** the author of the [reserve of IDs](../fixed/bug-forgotten-node-loses-its-id.md).

**How it shows.** Control recovers from an old map, and a node joins. It loses its data again, recovers from the same map while that node is away, and another joins. The first exits when it returns, and keeps its directory.
The same happens if more nodes were forgotten than were reserved, or if control's disks go back while most nodes are as old.

**Cause.** The next ID depended only on the map that control recovered.

**What narrows it.** The reserve has a random part, of up to 1,023 more IDs. Two newcomers now clash about once in 1,000 such pairs of recoveries, and more often in proportion as more join. The map grows by that many empty entries.

**What failed.** The reserve could follow the clock instead, by one ID for each 10 s. In 200,000 simulated pairs of recoveries within 10 minutes, single newcomers then never clashed.
But three on each side clashed in 2.5% of pairs, against 0.5%, and recoveries up to a day apart gained nothing. An ID is an index into the map, so any such rule has few to choose from.

**The same name twice.** If both newcomers have one name, a merge keeps the higher ID, which is the earlier node's about half of the time. The other exits. It was told to start again with an empty directory, though it might be a member with saved lines.
It is now told to keep its directory while any shard needs it. Its shards go on as after its death, so no answer is wrong.
Preferring the node that the shards use was only reasoned about: every member merges maps, at different times, and a removal is for good, so both nodes could end up removed.

**Rejected by reasoning.** Control could give out no ID until most nodes have saved the reserve. But they get it with the same map as the newcomer, so that closes only the moment before they save it. It does nothing where their disks go back too.

**Left to try.** Let a returning node take a new ID. Its replicas' records and its peers' marks name the old one, so it would have to come back as a given-up disk. It was not built.

**Test.** `TestTwoRecoveriesFromOneMapGiveOutNoIDTwice` in `internal/model/shardmap` shows the first form, and `TestTwoRecoveriesFromOneMapSeldomGiveOutAnIDTwice` what narrows it.
`TestAMemberWhoseNameAMergeGaveAwayIsToldToKeepItsDirectory` in `internal/cluster/control` has the advice.
