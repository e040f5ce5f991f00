# Two recoveries of control from one old map can give two nodes one ID

State: open

**Found by** the author of the [reserve of IDs](bug-forgotten-node-loses-its-id.md).

**How it shows.** Control recovers from an old map, and a node joins. It loses its data again, recovers from the same map while that node is away, and another joins. The first exits when it returns, and keeps its directory.
The same happens if more nodes were forgotten than were reserved, or if control's disks go back while most nodes are as old.

**Cause.** The next ID depends only on the map that control recovered.

**Left to try.** Pick the reserve's length at random, which makes a clash rare, or let a returning node take a new ID. Neither was built.

**Test.** `TestTwoRecoveriesFromOneMapGiveOutNoIDTwice` in `internal/model/shardmap` shows the first form.
