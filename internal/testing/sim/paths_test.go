package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// rarePaths must each be taken in a long run, and so must every fault. Otherwise
// the run would show nothing about them.
var rarePaths = []string{
	"a batch is diverted", "a batch is saved on two shards", "a keyed request is retried",
	"a confirmation is outdated", "a sender is told to slow down",
	"a write is refused: " + msg.ReasonBusy.String(),
	"a write is refused: " + msg.ReasonNotMember.String(),
	"a write is refused: " + msg.ReasonUnproven.String(),
	"a write is refused: " + msg.ReasonForming.String(),
	"a write is refused: " + msg.ReasonDisk.String(),

	"a peer is refused: " + msg.ReasonEpoch.String(),
	"a peer is refused: " + msg.ReasonSuperseded.String(),
	"a peer is refused: " + msg.ReasonDisk.String(),
	"a search is refused: " + msg.ReasonBehind.String(),
	"a search is refused: " + msg.ReasonAlone.String(),
	"a search is refused: " + msg.ReasonNotMember.String(),
	"a barrier fetches", "a segment is copied whole", "a listed batch has expired",

	"a round is hedged", "a round is raced", "a round is hedged in mid-stream", "a line is too large for its credit",
	"a reply is relayed", "a relayed request is cancelled", "a relay loses a node", "a search has leeway", "a barrier waits for company",
	"a replica reports progress", "a replica answers as a last resort", "a replica answers with a doubt",
	"a count asks a home shard about diverted batches", "a stand-in folds a batch", "a stand-in is asked again without folding", "a gateway searches by a stale map",
	"an answer is complete", "an answer is partial", "the deadline cuts an answer short", "a later page is read",
	"a slow reader is cut off", "a search is refused as busy", "a page is found by its keys alone", "a gateway has no map", "a gateway does not know the time",

	"a disk is emptied", "a disk is rolled back", "a bit is flipped", "a node is destroyed",
	"the power fails between two writes", "damage is found at a start", "damage is found while running",
	"a replica is proven by its receipt",

	"a shard shrinks", "a member is swapped", "a shrink is undone", "a former member is added back", "a new member is added",
	"a retired replica is deleted", "two faults strike a move", "a forming shard changes members",
	"one of a pair is abandoned", "a loss is accepted",

	"a loss is accepted across a cut", "a given-up node's log is recovered", "a loss is acknowledged",
	"two disks are rolled back", "a node is put back with its memory", "a log is halved beside an empty disk",
	"a gateway has evidence of a rollback",
	"a gateway has stored evidence of a rollback",
}

// watcher notes the paths that a history takes, mostly from its messages.
type watcher struct {
	paths    map[string]bool
	streams  map[streamID]*stream
	confirms map[flightID][]*msg.Confirm
}

type flightID struct {
	gateway *process
	id      uint64
}

type streamID struct {
	flightID
	shard line.ShardID
}

// stream is the latest round of one search on one shard.
type stream struct {
	start    line.Key
	later    bool // than the first
	attempts int  // that are running
}

func newWatcher() watcher {
	return watcher{map[string]bool{}, map[streamID]*stream{}, map[flightID][]*msg.Confirm{}}
}

func (w *watcher) took(path string) { w.paths[path] = true }

func (w *watcher) tookIf(taken bool, path string) {
	if taken {
		w.took(path)
	}
}

// observe sees each message as it arrives.
func (w *world) observe(from, to *end, id uint64, m msg.Message) {
	if *trace {
		w.tracef("%s>%s #%d %T%.300s", from.owner.site.name, to.owner.site.name, id&0xffff, m, describe(m))
	}
	if reply, ok := m.(msg.Reply); ok {
		a := reply.Answering()
		w.tookIf(a.Unproven, "a replica answers as a last resort")
		w.tookIf(a.Loss.Reason != "", "a replica answers with a doubt")
		if s := w.streams[streamID{flightID{to.owner, id}, a.Shard}]; s != nil {
			s.attempts--
		}
	}
	switch m := m.(type) {
	case *msg.Relayed:
		w.noteRelayed(m)
	case *msg.RelayLost:
		w.took("a relay loses a node")
	case *msg.Confirm:
		key := flightID{to.owner, id}
		w.tookIf(len(w.confirms[key]) == 1 && !slices.Equal(w.confirms[key][0].Known, m.Known), "a confirmation is outdated")
		w.confirms[key] = append(w.confirms[key], m)
	case *msg.Write:
		if w.plan.receipts {
			w.auditWrite(w.nodes[to.owner.site.index-1], m)
		}
	case *msg.Ruling:
		w.tookIf(len(m.Marks) > 0, appealGranted)
	case *msg.Held:
		w.tookIf(m.Payload != "", receiptRecalled)
	case *msg.Refuse:
		w.tookIf(m.Reason == msg.ReasonRules, rulesRefusal)
		w.took("a write is refused: " + m.Reason.String())
	case *msg.PeerRefusal:
		w.took("a peer is refused: " + m.Reason.String())
	case *msg.ReadRefused:
		w.tookIf(slices.Contains(rarePaths, "a search is refused: "+m.Reason), "a search is refused: "+m.Reason)
	case *msg.Fetch:
		w.tookIf(from.link.lane == wire.Peer, "a barrier fetches")
	case *msg.Bodies:
		w.tookIf(len(m.Batches) < m.Taken, "a listed batch has expired")
	case *msg.Part:
		w.took("a segment is copied whole")
	case *msg.Several:
		for _, part := range m.Parts {
			*part.Asking() = m.Ask
			w.observe(from, to, id, part)
		}
	case *msg.Scan:
		w.noteScan(from.owner, id, m)
	case *msg.Lines:
		w.tookIf(m.NextBytes > 0, "a line is too large for its credit")
	case *msg.Working:
		w.took("a replica reports progress")
	case *msg.Count:
		w.tookIf(len(m.Holds) > 0, "a count asks a home shard about diverted batches")
		w.tookIf(len(m.Known.Sole) > 0 && m.Fold, "a stand-in folds a batch")
		w.tookIf(len(m.Known.Sole) > 0 && !m.Fold, "a stand-in is asked again without folding")
	}
}

func (w *world) noteScan(from *process, id uint64, m *msg.Scan) {
	key := streamID{flightID{from, id}, m.Shard}
	s := w.streams[key]
	if s == nil || s.start != m.Start {
		s = &stream{start: m.Start, later: s != nil}
		w.streams[key] = s
	}
	s.attempts++
	w.tookIf(m.KeysOnly, "a page is found by its keys alone")
	w.tookIf(s.attempts > 1, "a round is hedged")
	w.tookIf(s.attempts > 1 && w.plan.races && !s.later, "a round is raced")
	w.tookIf(s.attempts > 1 && s.later, "a round is hedged in mid-stream")
	for _, g := range w.gateways {
		if g.process == from {
			stale := !slices.Equal(g.run.layout.Shards[m.Shard].Members, w.control.layout.Shards[m.Shard].Members)
			w.tookIf(stale, "a gateway searches by a stale map")
		}
	}
}

func (w *watcher) noteStep(before, after shardmap.Shard) {
	grew := len(after.Members) > len(before.Members)
	switch {
	case len(after.Doubts) > len(before.Doubts):
		w.took("a loss is accepted")
	case after.Forming:
		w.took("a forming shard changes members")
	case after.Swapping():
		w.took("a member is swapped")
	case after.Leaving != 0 && len(after.Members) == 1:
		w.took("one of a pair is abandoned")
	case after.Leaving != 0:
		w.took("a shard shrinks")
	case grew && before.Leaving != 0:
		w.took("a shrink is undone")
	case grew && slices.Contains(before.Retired, before.Learner):
		w.took("a former member is added back")
	case grew:
		w.took("a new member is added")
	}
}

// describe leaves out the bulk of a message.
func describe(m msg.Message) string {
	switch m := m.(type) {
	case *msg.Write:
		return fmt.Sprintf("{Shard:%d Batch:%x Dataset:%d Diverted:%t}", m.Shard, m.Batch.ID, m.Batch.Dataset, m.Batch.Diverted)
	case *msg.AskHeld:
		return fmt.Sprintf("{Shard:%d Refs:%x Rules:%v SurveyFrom:%d Exchange:%t}", m.Shard, m.Refs, m.Rules, m.SurveyFrom, m.Exchange)
	case *msg.Held:
		return fmt.Sprintf("{Any:%t ID:%x Arrival:%d Proven:%t Rules:%v Settled:%v}", m.Any, m.ID, m.Arrival, m.Proven, m.Rules, m.Settled)
	case *msg.Listing:
		short := *m
		short.Refs = nil
		return fmt.Sprintf("%+v, %d batches", short, len(m.Refs))
	case *msg.Fetch:
		return fmt.Sprintf("%+v, %d batches", m.Route, len(m.Refs))
	case *msg.Bodies:
		return fmt.Sprintf("%+v, %d of %d batches", m.Route, len(m.Batches), m.Taken)
	case *msg.Part:
		return fmt.Sprintf("%+v", m.Route)
	case *msg.Scan:
		return fmt.Sprintf("%+v, %d lines", m.Ask, m.Lines)
	case *msg.Lines:
		return fmt.Sprintf("%+v, %d bytes, done %t", m.Answer, len(m.Data), m.Done)
	}
	return strings.TrimPrefix(fmt.Sprintf("%+v", m), "&")
}

// logger passes a member's log to the trace. A search that panics on a node is
// only logged there, so that is caught here.
func (w *world) logger(member string) *slog.Logger { return slog.New(traceHandler{w, member}) }

type traceHandler struct {
	w      *world
	prefix string
}

func (h traceHandler) Enabled(_ context.Context, level slog.Level) bool {
	return *trace || level >= slog.LevelInfo
}

func (h traceHandler) Handle(_ context.Context, r slog.Record) error {
	text, panicked := h.prefix+": "+r.Message, false
	r.Attrs(func(a slog.Attr) bool {
		if a.Equal(slog.Bool("by_receipt", true)) {
			h.w.took("a replica is proven by its receipt")
		}
		text, panicked = text+" "+a.String(), panicked || a.Key == "panic"
		return true
	})
	h.w.tracef("%s", text)
	if panicked {
		h.w.post(0, func() { h.w.failf("%s", text) })
	}
	return nil
}

func (h traceHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return traceHandler{h.w, fmt.Sprint(h.prefix, attrs)}
}

func (h traceHandler) WithGroup(string) slog.Handler { return h }
