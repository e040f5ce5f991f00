# A removed gateway that starts beyond a cut within a minute answers without newer lines

State: undecidable

**Found by** an independent test of [the list of gateways](../../cluster/listed-gateways.md).

**How it shows.** A gateway is cut off with most nodes, and their loss is accepted. It is killed and removed, and started there 20 s later. Shards that it lists as answered lack what the other side then saves.

**The two histories.** It sees the same as after a quick restart while control and the other nodes are down, when it must answer. Control sees the same as if it had stayed stopped.

**Safe behaviour.** The command says that it must stay stopped for a minute. `--partial-when-cut-off` closes the case, and fails every search while control and a node are down.

**Test.** `TestWhenNodesAloneKeepAGatewaysStanding` in `internal/cluster/agent` has a start within the minute, and one after it.
