package fanout

import (
	"context"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A search may span other clusters. Each is one source, numbered after the shards, and the Asker treats it as a shard.
// Its rounds stay out of the scatter, whose hedges and timings are about this cluster's nodes.

// Remote is the way to another cluster.
type Remote struct {
	Name string
	// Shards is how many it is thought to have, until it says.
	Shards int
	// Ask encodes the request before it returns, and calls done once, by the request's Budget.
	Ask func(ctx context.Context, request *msg.SourceRequest, done func(*msg.SourceReply, error))
}

// Span is the clusters that a search reads.
type Span struct {
	// Self is this cluster's name. Local says that it is among them.
	Self  string
	Local bool
	// Remotes are in the order of their names.
	Remotes []Remote
	// Caller and Query are for the remotes' audits.
	Caller, Query string
}

// remoteState is a search's dealings with one Remote.
type remoteState struct {
	*Remote
	shards int
	// serial numbers its rounds. cancel is set while one is open.
	serial uint32
	cancel context.CancelFunc
	origin *critpath.Origin
	reason critpath.Reason
	asked  scatter.Time

	// trouble is why it has been excluded, or "". refusal is the error behind that, if the remote gave no reply.
	trouble string
	refusal error
	replied bool
	lines   int64
	// lacks has the shards that any reply has lacked, and silent those of them that it has given up on.
	lacks    map[int]api.Missing
	silent   []line.ShardID
	datasets line.DatasetList
	hints    []string
}

// remoteEvent is the end of a remote's round.
type remoteEvent struct {
	source line.ShardID
	serial uint32
	reply  *msg.SourceReply
	err    error
}

// Span adds other clusters to the search, before its first round.
func (f *Fanout) Span(span *Span) {
	f.span, f.remotes = span, make([]remoteState, len(span.Remotes))
	for i := range f.remotes {
		f.remotes[i] = remoteState{Remote: &span.Remotes[i], shards: max(span.Remotes[i].Shards, 1), lacks: map[int]api.Missing{}}
	}
}

// remote returns nil for a shard of this cluster.
func (f *Fanout) remote(source line.ShardID) *remoteState {
	if i := int(source) - len(f.shards); i >= 0 {
		return &f.remotes[i]
	}
	return nil
}

// allRemotes yields each with its number as a source.
func (f *Fanout) allRemotes(yield func(line.ShardID, *remoteState) bool) {
	for i := range f.remotes {
		if !yield(line.ShardID(len(f.shards)+i), &f.remotes[i]) {
			return
		}
	}
}

// AwaitsRemote reports whether a round of another cluster is open.
func (f *Fanout) AwaitsRemote() bool {
	return slices.ContainsFunc(f.remotes, func(r remoteState) bool { return r.cancel != nil })
}

// askRemotes starts the rounds of the remotes among some sources, and returns the others.
// They go first, since they have the farthest to go, and wait for no train.
func (f *Fanout) askRemotes(sources []line.ShardID) (shards []line.ShardID) {
	shards = make([]line.ShardID, 0, len(sources))
	for _, source := range sources {
		switch r := f.remote(source); {
		case r == nil:
			shards = append(shards, source)
		case r.cancel == nil && r.trouble == "":
			f.askRemote(source, r)
		}
	}
	return shards
}

func (f *Fanout) askRemote(source line.ShardID, r *remoteState) {
	r.asked = Now()
	r.origin, r.reason = f.recorder.Begin(r.asked), f.reasonFor(source)
	request := f.asker.Request(source)
	ask := request.Asking()
	*ask = msg.Ask{Broad: ask.Broad}

	var ctx context.Context
	ctx, r.cancel = context.WithCancel(f.ctx)
	r.serial++
	search, in, serial := f.id, &f.inbox, r.serial
	r.Ask(ctx, &msg.SourceRequest{
		Budget: f.budget.RemotePatience(r.asked), Caller: f.span.Caller, Query: f.span.Query, Without: r.silent, Request: request,
	}, func(reply *msg.SourceReply, err error) {
		in.put(search, event{remote: &remoteEvent{source, serial, reply, err}, at: Now()}, true)
	})
	f.recorder.Sent(r.origin, Now())
}

func (r *remoteState) endRound() {
	if r.cancel != nil {
		r.cancel()
		r.cancel = nil
	}
}

func (f *Fanout) abandonRemotes() {
	for i := range f.remotes {
		f.remotes[i].endRound()
	}
}

func (f *Fanout) excludeRemote(source line.ShardID, r *remoteState, reason string) {
	if r.trouble == "" {
		r.endRound()
		r.trouble, f.news = reason, true
		f.asker.Excluded(source)
	}
}

// handleRemote takes the end of a round. The Asker finds a LeftOut in a reply for which the remote has given up on another shard.
func (f *Fanout) handleRemote(e *remoteEvent, at scatter.Time) {
	r := f.remote(e.source)
	if r.cancel == nil || r.serial != e.serial {
		return
	}
	r.endRound()
	if e.err != nil {
		r.refusal = e.err
		f.excludeRemote(e.source, r, e.err.Error())
		return
	}
	f.news, f.heard = true, at
	f.recorder.Took(&critpath.Answer{Origin: r.origin, Reason: r.reason, Node: "cluster " + r.Name, Asked: r.asked, Arrived: at}, 0, Now())
	r.note(e.reply)
	*e.reply.Reply.Answering() = msg.Answer{LeftOut: r.newSilence(e.reply)}
	if err := f.asker.Reply(e.source, e.reply.Reply); err != nil {
		f.excludeRemote(e.source, r, err.Error())
		return
	}
	r.lack(e.reply.Missing)
	r.silent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.silent, e.reply.Silent))))
}

// note keeps what a reply says of its cluster.
func (r *remoteState) note(reply *msg.SourceReply) {
	if !r.replied {
		r.shards, r.hints = 1, reply.Hints
	}
	r.shards, r.replied, r.datasets = min(max(r.shards, reply.Shards), maxRemoteShards), true, reply.Datasets
}

// newSilence returns why a reply lacks a shard that the earlier ones had, or "".
func (r *remoteState) newSilence(reply *msg.SourceReply) string {
	for _, m := range reply.Missing {
		if shard := line.ShardID(m.Shard); slices.Contains(reply.Silent, shard) && !slices.Contains(r.silent, shard) {
			return "the cluster has lost touch with a shard: " + m.Reason
		}
	}
	return ""
}

// Refusals yields the error of each remote that has given no reply to a round.
func (f *Fanout) Refusals(yield func(error) bool) {
	for i := range f.remotes {
		if err := f.remotes[i].refusal; err != nil && !yield(err) {
			return
		}
	}
}

// RemoteDatasets returns those that the remotes have read, and whether each has said.
func (f *Fanout) RemoteDatasets() (names []string, all bool) {
	all = true
	for i := range f.remotes {
		names, all = slices.AppendSeq(names, f.remotes[i].datasets.All), all && f.remotes[i].replied
	}
	return names, all
}
