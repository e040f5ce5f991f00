# A plan for searching several clusters

None of this is built. It follows from [one way to sum](one-way-to-sum.md), and has three pieces, A, B and C, that can be built side by side.

**Shape.** A remote is source number `Shards+k` of a call. It is sent the messages that a node is sent (`msg.Scan`, `msg.Count`, `msg.ListFields`, `msg.Several`), and replies as a node does. The merge and the driver then need no second path.
A round is one HTTP POST to `/api/v1/source` on any of its gateways, with no state between rounds: a scan starts at its watermark, and a page of cells at its Place. So a hedge is the same POST to another URL.

## First, an inert seam
```go
// internal/rpc/msg/source.go (between gateways; pb-encoded, at most 8 MiB each way)
type SourceRequest struct { Version int; Datasets line.DatasetList; Budget time.Duration; Caller, Name string; Request Request }
type SourceReply   struct { Version int; ClusterID; Shards int; Missing []api.Missing; Reply Reply }
// internal/read/remote
type Remote struct{ Name string; Shards int /* from its last reply, or 1 */ }
func (s *Set) Choose(names []string, access settings.Access) ([]*Remote, error)     // 403 or 400
func (r *Remote) Ask(ctx, *msg.SourceRequest, done func(*msg.SourceReply, error))   // hedges; calls done once
```
In the same commit, `Call.open` reads `cluster`, and **refuses any remote with 400 unless the call's name is in a table `spansClusters`**, which starts empty. `cluster=*` refuses too if it would include a remote. Each later landing adds one name, after its oracle test passes. So nothing ever answers for one cluster in silence.

## A: the asking gateway (read/fanout/remote.go, read/search/{call,group,scan,page,search,cursor,sums}.go, read/merge, read/sum, read/diverted)
1. `Fanout` takes `[]*remote.Remote`. For an ID past its shards, `Ask` encodes `asker.Request(id)` and calls `Remote.Ask`, whose `done` posts to the Fanout's inbox. `Open`, `Use`, `Exclude`, `Excluded`, `Unfinished` and `Received` cover those IDs. Keep remotes out of `scatter`, and out of `NoRoom` and admission's window.
2. Add `Call.Sources`. Use it in `NewGroup`, `merge.Config`, `Outcome.Shards` and `sums()`. `Call.Shards` stays for admission, `busySummary` and the map.
3. `Fanout.Verdict` is the ONE place for the verdict: the union of every reply's `Missing` for that remote, or all of it if excluded, gives `clusters`. The driver's `gaps` already carries a source that missed any pass.
4. **Traps.** (a) The merge drops equal keys as diverted copies, and one file shipped to two clusters may have equal IDs: drop only within one cluster, and break ties by cluster. The cursor needs that tie too, and must bind the cluster list, and keep gaps by cluster name and not by number. `agg.Ranked` needs the same tie in its Place, so sorted lines come last.
   (b) `Fanout.Learn`/`Unknown` and `diverted.Ledger.has` take a number past `Shards` for a new local shard. Give `diverted.Config` both `Shards` and `Sources`; `Fill` leaves a remote's request empty, and `Check` refuses a remote's `Diverted`.
   (c) Credit is divided evenly: `Limits.firstBytes`, `newPager`, `pager.ask`, `sorting.round`, `fewCells`, and the merge's first grants. Add `Rounds.Weight(source)`. A remote gets the whole page's lines and 256 KiB of values at first, or each query takes extra round trips of 80 ms.
   (d) Send a remote no `Dictionary`, no known names, and no `Limit`/`Shards`. (e) `passOverStragglers`, `hurryAt` and the recount's "half have answered" count a remote as one shard; a silent remote must be excluded in time for the local lines to be written.
5. Order of landing: count, search, overview, fields, stats (with subqueries and compare, which come free), LogQL and alerts, patterns.

## B: the answering gateway (new: read/search/source.go, source_scan.go, read/sum/as_source.go; route in http.go)
It is an ordinary `Call` named "source": admitted, audited, limited to the token's datasets, by `Budget`. It never asks its own remotes. A `Several` becomes parts of one `Group`, as in the overview.
- `Scan`: `Pages` with the grant's range and credit, packed as a merge frame. The watermark is `Outcome.Position`. It renders `"cluster"` into each body. The plan sees `shardlight_cluster` as a constant, folded before it is encoded for the nodes.
- `Count` with `CountLines`: run `counting`, and encode the tally as a `msg.Table`. `MaxUndercount` is the larger of `unlisted` and the first value cut; `WholeRows` is true; `NeedBytes` is 0 unless the tally is whole. With `Only`, start the counter with `only` set (new: today only a recount sets it). `CountKeys` is the same.
- `Count` with `CountStates`: a pass with a new `cellSink` that appends `Table.AppendCells(Order())` until `Page.Bytes`, then stops with `Next`. `newPager` must honour `Page.From`/`To` and take the asker's `Ticket`, so that nodes keep their cells between pages. `Only`, `Partitions`, `Ceilings` and `MaxCells` pass through. **Ignore `Leading`** at first (all cells are a right answer to it). `sourceOf` in sum/driver_test.go is a 30-line model of this reply.
- A pass with `lacksGroups` replies only as far as its last whole range, or fails. It never says `Next = To`.
- `CountTemplates`: the summed templates; with `Only`, pass through. `CountSamples`: ask a few shards, and give none if they have none. Do these last.
- It refuses: another `Version`, any other message kind, `Holds`/`Known`/`Omit`, a plan that it cannot decode, and a `Ranking` until A's tie exists.
- Test with no network: B's handler as a `source` of sum's `fakeHost`, and search's rig.

## C: remotes, people and proof (model/settings/clusters.go, read/remote, auth roles, server/gateway, api, client, cmd, web, tools/fault, docs)
1. The setting and a role's `clusters`, as in INTERFACE.md, behind a cluster version 8 constant; `--remotes-dir` with plain names only. Copy model/settings/rates.go.
2. `Remote.Ask`: a kept HTTP/2 connection, a hedge to the next URL after its p95 (a quarter of the budget at most), failover on an error or busy, `MaxBytesReader` at the credit, a cap on open requests, no redirects. Two names with one `ClusterID`, or our own, are refused.
3. `Summary.Clusters`, `Missing.Cluster`, `Line.Cluster`, `--cluster`, the MCP argument, reachability in `status`, the page's chooser, and the two-cluster recipe.
4. The oracle: two clusters against one that holds both sets of lines, over generated queries (reuse search/pipelines_test.go's generator). Then a second cluster in tools/fault behind a link with delay and cuts, and the 80 ms figure.

## What still refuses at first (400, naming the cluster)
Tail (its cursor holds replicas' log positions, and `Renew` changes the shard count), `context` (unless the anchor names its cluster), probably sorted lines, subqueries with `limit` and patterns, and exports until cursors are done. Hints' probes stay local, and are left out of a spanning answer. Deletes, backups and settings never span.
A is the critical path: search, count, overview, fields and stats are a realistic whole. A fourth piece, later, is the tail.
