package main

import "github.com/shardlight/shardlight/tools/fault/rig"

// bugs can be planted in the program under test, to show that the checks notice.
var bugs = map[string][]rig.Patch{
	// One confirmation acknowledges a batch.
	"early-ack": {{File: "internal/write/ingest/router.go", Old: "f.quorum.Add(from, m)", New: "($0 || true)"}},
	// A replica confirms a batch while its fsync is still running.
	"unsynced-ack": {{File: "internal/storage/vfs/os_linux.go", Old: "knobs.Sleep(", New: "go knobs.Sleep("}},
	// A record that is added to the log is not synced.
	"no-fsync": {
		{File: "internal/storage/store/wal/wal.go", Old: "\tif err := w.file.Sync(); err != nil {\n", New: "if w.records > 8 { return nil }\n$0"},
		forgetMarks,
	},
	// A replica answers from what it has, without asking a peer.
	"skipped-barrier": {{File: "internal/replication/replica/barrier.go", Old: "\tr.sendBarriers()\n", New: "\tif r.settle(r.lastRead, 0); true { return }\n$0"}},
	// A gateway takes its settings for the latest, however long it has heard nobody. It is also a little slow to take a map, which alone only gets requests refused.
	"no-lease": {
		{File: "internal/cluster/agent/vouch.go", Old: "func (a *Agent) Vouch(ctx context.Context) error {\n", New: "$0\tif true { return nil }\n"},
		{File: "internal/cluster/agent/agent.go", Old: "func (a *Agent) publish(m *shardmap.Map) {\n", New: "$0\tif a.isGateway() { time.Sleep(300 * time.Millisecond) }\n"},
	},
	// A gateway forgets the key of a request, so that a retry is stored again.
	"duplicate": {{File: "internal/write/intake/http.go", Old: `r.Header.Get("Idempotency-Key")`, New: `""`}},
	// A retry does not look for its first try's receipt, and goes by the present settings.
	"no-receipt": {{File: "internal/write/intake/receipt.go", Old: "change := s.changeToCross(book, p, chunk)", New: "var change settings.Revision"}},
	// A search is given the answer of an equal one that has already asked the shards.
	"late-join": {
		{File: "internal/read/search/equal_calls.go", Old: "last != nil && !last.closed && last.followers < maxFollowers", New: "last != nil && last.followers < maxFollowers"},
		{File: "internal/read/search/equal_calls.go", Old: "if c.followers > 0 {", New: "if true {"},
	},
	// A tool calls a partial answer complete.
	"hopeful-tool": {{File: "internal/read/mcp/result.go", Old: "case s.Status != api.Complete:", New: "case false:"}},
	// A remote's reply is taken for whole, whichever shards it lacks.
	"hopeful-remote": {{File: "internal/read/remote/exchange.go", Old: "\treturn reply, checkIdentity(", New: "\treply.Missing, reply.Silent = nil, nil\n$0"}},
	// A round waits for the remote's first gateway alone.
	"unhedged-remote": {{File: "internal/read/remote/ask.go", Old: "time.NewTimer(lateAfter)", New: "time.NewTimer(time.Hour)"}},
	// A request that meets one dataset's quota waits whole.
	"shared-quota": {{File: "internal/write/intake/withhold.go", Old: "len(free.request.Parts) > 0 && ", New: "false && $0"}},
	// A sample takes each line of a trace by itself.
	"split-traces": {{File: "internal/model/rules/sample.go", Old: "if s.By == nil {", New: "if true {"}},
	// A removal takes the field, and leaves the text that it was read from.
	"unmasked-removal": {{File: "internal/model/rules/remove.go", Old: "\tfound = k.replaceAll(removedText, r, c, head)\n", New: "\tc.message = nil\n$0"}},
	// Statistics take one shard's cells twice.
	"summed-twice": {{File: "internal/read/sum/cells_pager.go", Old: "\terr := p.merge(p.arrived[:pages]...)\n", New: "\t_ = p.merge(p.arrived[:min(pages, 1)]...)\n$0"}},
	// Now and then the gateway sends a line after the one that follows it.
	"reorder": {{File: "internal/read/search/page.go", Old: "\to := Outcome{", New: `
	var held []byte
	straight := emit
	defer func() { _ = straight(held) }()
	emit = func(body []byte) error {
		if held == nil && body[len(body)/2]%16 == 0 {
			held = append(held, body...)
			return nil
		}
		return straight(body)
	}
$0`}},
	// Lines arrive by the gateway's own clock, however wrong that is.
	// A memory table expires with its oldest batch, or else the fresh lines beside those would keep them for a day.
	"own-clock": {
		{File: "internal/read/fanout/clock.go", Old: "return c.clock.read(cmp.Or(c.clock.offset.Load(), c.clock.guess.Load())).arrival(), nil", New: "if true { return time.Now().UnixNano(), nil }\n$0"},
		{File: "internal/storage/store/expire.go", Old: "\tinfo, oldest := s.active.source.Info(), s.active.minArrival\n", New: "$0 if len(s.active.batches) > 0 && oldest < s.horizon { s.horizon = s.active.source.Info().MaxArrival + 1 }\n"},
	},
	// A segment goes as soon as one of its datasets has expired.
	"shared-horizon": {{File: "internal/storage/store/expire.go", Old: "share.MaxArrival >= s.horizonOf(share.Dataset)", New: "share.MaxArrival >= s.latestHorizon()"}},
	// A restore skips the batches that retention has passed, and counts them as restored.
	"expired-restore": {{File: "internal/cluster/backup/write.go", Old: "for _, write := range writes {", New: "for i, write := range writes { if write.Batch.Arrival != p.batches[i].Arrival { continue }"}},
	// A delete also takes the line after each one that matches.
	"greedy-delete": {{File: "internal/server/gateway/delete.go", Old: "record, err := deletion.New(rule, keys, d.keys.DeleteKeys())", New: "for _, key := range keys { key.ID.Index++; keys = append(keys, key) }\n$0"}},
	// A replica takes no notice of its peers' boundaries, so one that is rebuilt knows of no cold lines.
	"unheard-boundary": {
		{File: "internal/rpc/msg/replica_peer.go", Old: "\tpb.Boundary(c, 41, &m.Boundary)\n", New: ""},
		{File: "internal/rpc/msg/replica_peer.go", Old: "\tpb.Boundary(c, 17, &m.Boundary)\n", New: ""},
	},

	// An accepted loss leaves no doubt.
	"no-doubt": {{File: "internal/model/shardmap/shard_loss.go", Old: "s.Doubts = append(slices.Clone(s.Doubts), doubt)", New: "if false { $0 }"}},
	// Nobody copies what a given-up node holds when it returns.
	"forgotten-node": {{File: "internal/replication/replica/transfer.go", Old: "\tt.stage, t.at = toLookUp, r.now\n", New: "$0\tif t.peer.givenUp { t.missing = nil }\n"}},
	// A log that has lost synced bytes passes for one with a torn tail.
	"torn-log": {{File: "internal/storage/store/wal/wal.go", Old: " || uint64(at) < h.synced", New: ""}, forgetMarks},
	// A replica goes on when it is shown that it has been rolled back, by a mark or by the lack of the saved batch that one names.
	"unnoticed-rollback": {
		{File: "internal/replication/replica/rollback.go", Old: "r.lost, r.hole, r.history = true, 0, milestones{}", New: "r.repaired = lacked + 1"},
		{File: "internal/replication/replica/rollback.go", Old: "\t\tr.owe(m)\n", New: ""},
	},
	// The controller drops a member that it alone does not hear.
	"lone-observer": {{File: "internal/cluster/placement/silence.go", Old: "r.Reports[s.ID][out].Failing || w.gone", New: "true || $0"}},
	// The summary of a partial answer comes half a second late.
	"late-reply": {{File: "internal/read/search/call.go", Old: "\tc.out.last = true\n", New: `$0
	if summary.Status == api.Partial {
		time.Sleep(max(0, c.Budget.Deadline()-fanout.Now()) + 500*time.Millisecond)
	}
`}},
}

// forgetMarks has a gateway load no marks. It goes with a bug that loses lines from two disks, since
// stored marks would show that loss and make answers partial, and the checker would have nothing to find.
var forgetMarks = rig.Patch{File: "internal/replication/replica/marks_file.go", Old: "f.Marks.byShard.Store(s.id, &s.confirmed)", New: "_ = s"}
