# What people see of several clusters

The gateway's answer has each cluster's verdict. The terminal, the agents' tools and the page had to show it, and each had assumed one cluster in ways that no type checker finds.

## What had assumed one cluster

| assumption | what it would have done | now |
|---|---|---|
| The shards are `answered` and `missing` | `answered` is only this cluster's, so two whole clusters of 3 shards read "3 of 3" | `Summary.Shards` and `answeredShards` add up `clusters` |
| An answer with no `answered` searched nothing | With only a remote chosen, the page would not fix its range | the same function |
| A shard's number names it | `-C` would take a remote's missing shard 0 for its own. The fan-out grid would list 0 twice, and a tail's gaps would overwrite each other | Each also goes by the cluster |
| An ID names a line | One file that is shipped to two clusters can have equal IDs, and a tail would hide the second copy | The key is the ID and the cluster. A link to a line has both |
| `api.ParseLine` reads every member | It is written by hand, and dropped `cluster`. `search` printed raw lines and looked right, while `overview` lost the label and `-C` gave another cluster's neighbours | Its property test draws a cluster. Only a test of the real commands found this |

## Choices

**Whose neighbours?** `host:=web-1` in two regions is two machines, so neighbours come from the line's own cluster. A trace may cross clusters, so the page asks every chosen cluster for that scope.
The page sends `cluster=` of the line, which asks nobody else. The terminal adds `shardlight_cluster:=NAME` to the scope instead. Its `--dataset` may name one that only another cluster has, which a request to one cluster would refuse, and its verdicts merge cluster by cluster.

**What is remembered?** Applying the last choice to every address with no `cluster` would make one link give two readers different lines, and an alert's link other lines than it counted. So only the bare page takes it, and writes it into the address at once.

**How does an agent learn the names?** A seventh tool would change the interface, and names in the tools' descriptions would differ by caller, while the list is the same for all. `cluster=*` lists them in any result, and the instructions say so.

**One word for a cluster.** The API calls a remote that gave nothing `partial`. People read "us partial" as "most of us", so it is shown as "us missing".

## Left undone

The page's dataset chooser lists only this cluster's datasets, since the status has no others. A link can name a remote's. The fan-out dialog draws only this cluster's shards.
