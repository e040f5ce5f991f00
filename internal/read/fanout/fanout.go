package fanout

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// ErrDeadline means that only the reserve for the summary is left.
var ErrDeadline = errors.New("the deadline has come")

// Asker says what to ask the shards, and takes their answers. Its methods run
// inside the Fanout's own.
type Asker interface {
	// Request returns the question of a shard's open round. It is called for
	// each attempt, and the result is encoded at once, so it can be reused.
	// The Fanout fills in the Ask, apart from Broad.
	Request(shard line.ShardID) msg.Request
	// Reply takes the one answer to a round. An error excludes the shard.
	Reply(shard line.ShardID, reply msg.Reply) error
	// Excluded says that a shard will answer no more.
	Excluded(shard line.ShardID)
}

// Fanout is one search's traffic with the shards. It is for one goroutine.
type Fanout struct {
	cluster  *Cluster
	id       uint64
	ctx      context.Context
	budget   scatter.Budget
	datasets line.DatasetList
	origin   msg.Origin
	asker    Asker
	scatter  scatter.Scatter
	inbox    inbox
	timer    *time.Timer
	events   []event
	actions  []scatter.Action
	// ungrouped and sectorStarts are memory for groupBySector.
	ungrouped    []scatter.Action
	sectorStarts []int
	// held lists the connections that have requests waiting to be flushed.
	held         []*wire.Conn
	shards       []shardState
	trace        bool
	news         bool // the Asker has heard something since Wait began
	readsArchive bool

	ride ride

	// These two are set by Span.
	span    *Span
	remotes []remoteState

	// quick is set by UseSpareTime.
	quick bool

	// entrusted counts the shard requests that each relay has been given.
	entrusted map[*scatter.Node]int
	// detourAt is when a relayed attempt may next be due for a detour, or 0.
	detourAt scatter.Time

	bytes int64
	heard scatter.Time
	told  int // the most shards that a replica has said that there are

	distrust string
	// stood says that the gateway had its standing when the search began.
	stood bool
	// restores were unfinished at the start. One that ends meanwhile may do so after a shard has answered.
	restores []settings.Restore

	// These two are as given to Record.
	recorder *critpath.Recorder
	reason   critpath.Reason
}

type shardState struct {
	lines   int64
	loss    msg.Loss
	replied bool
	// origin and reason are those of its latest round.
	origin *critpath.Origin
	reason critpath.Reason
	// relayed is how the attempt with relayedSerial went, which its Cancel must follow.
	relayed       path
	relayedSerial uint32
	relayedAt     scatter.Time // 0 once it has had its detour
	direct        bool         // An attempt has gone straight to its node.
	uninformed    bool         // A last resort was asked for while the gateway may have missed a delete.
	// leftOut is the first LeftOut of its answers.
	leftOut string
}

func newFanout(c *Cluster) *Fanout {
	f := &Fanout{cluster: c, timer: time.NewTimer(time.Hour), entrusted: map[*scatter.Node]int{}}
	f.inbox.wake = make(chan struct{}, 1)
	return f
}

// Start begins a search of some datasets in that many shards, which the Map has. The caller must Close it.
func (c *Cluster) Start(ctx context.Context, datasets line.DatasetList, shards int, budget scatter.Budget, trace bool) *Fanout {
	f := c.spare.Get().(*Fanout)
	f.ctx, f.budget, f.trace, f.bytes = ctx, budget, trace, 0
	f.stood = c.hasStanding == nil || c.hasStanding()
	f.datasets, f.restores = datasets, c.Map().Settings.UnfinishedRestores()
	f.origin = msg.Origin{Name: c.Map().Settings.Clusters().Name()}
	f.heard, f.told, f.detourAt, f.distrust = 0, 0, 0, ""
	f.shards = append(f.shards[:0], make([]shardState, shards)...)
	f.scatter.Reset(scatter.Config{Fleet: &c.fleet, Shards: shards, Replicas: c.replicas, Budget: budget, Trace: trace})
	f.id = c.lastID.Add(1)
	f.inbox.assign(f.id)
	c.inboxes.Store(f.id, &f.inbox)
	return f
}

// Close cancels what is still running.
func (f *Fanout) Close() {
	f.Use(nil)
	c := f.cluster
	c.inboxes.Delete(f.id)
	f.endQuick()
	f.timer.Stop()
	c.station.end(&f.ride)
	f.inbox.assign(0)
	clear(f.events)
	clear(f.shards)
	clear(f.entrusted)
	f.ctx, f.span, f.remotes = nil, nil, nil
	f.Record(nil, "")
	c.spare.Put(f)
}

// Use cancels the open rounds and gives the next ones to a, which first hears
// of the shards that are already excluded. Nodes may answer all of a Fanout's
// scans and counts from one snapshot.
func (f *Fanout) Use(a Asker) {
	f.scatter.Abandon(Now())
	f.abandonRemotes()
	f.act()
	f.asker = a
	if a == nil {
		return
	}
	for i := range f.shards {
		if f.scatter.Report(line.ShardID(i)).Excluded {
			a.Excluded(line.ShardID(i))
		}
	}
	for source, r := range f.allRemotes {
		if r.trouble != "" {
			a.Excluded(source)
		}
	}
}

// Shards returns the number of shards.
func (f *Fanout) Shards() int { return len(f.shards) }

// Open returns the number of rounds that await a shard's answer.
func (f *Fanout) Open() int { return f.scatter.Open() }

// Expect tells the nodes what the search is likely to cost each of them.
func (f *Fanout) Expect(cost time.Duration) { f.scatter.Expect(cost) }

// Charge is scatter.Scatter.Charge, for a caller's name. It does nothing until every node can share its time by caller.
func (f *Fanout) Charge(name string, light bool) {
	if f.cluster.Map().ClusterVersion >= shardmap.VersionCallers {
		f.scatter.Charge(uint32(xxh3.HashString(name))|1, light)
	}
}

// Heavy is scatter.Scatter.Heavy.
func (f *Fanout) Heavy() bool { return f.scatter.Heavy() }

// NoRoom is scatter.Scatter.NoRoom.
func (f *Fanout) NoRoom() bool { return f.scatter.NoRoom() }

// Worked is scatter.Scatter.Worked.
func (f *Fanout) Worked() time.Duration { return f.scatter.Worked() }

// ReadsArchive reports whether a shard has said that it waits for the archive.
func (f *Fanout) ReadsArchive() bool { return f.readsArchive }

// Heard returns when a shard last answered or reported progress, or 0.
func (f *Fanout) Heard() scatter.Time { return f.heard }

// Ask starts a round on each shard that has none and is not excluded.
func (f *Fanout) Ask(shards ...line.ShardID) {
	if len(f.remotes) > 0 {
		shards = f.askRemotes(shards)
	}
	if len(shards) == 0 {
		return
	}
	f.awaitTrain(len(shards))
	defer f.leaveWithTrain()
	now := Now()
	origin := f.recorder.Begin(now)
	for _, shard := range shards {
		f.begin(shard, origin, now)
	}
	f.act()
	f.recorder.Sent(origin, Now())
}

// AskAll is Ask for every shard of this cluster.
func (f *Fanout) AskAll() {
	f.awaitTrain(len(f.shards))
	defer f.leaveWithTrain()
	now := Now()
	origin := f.recorder.Begin(now)
	for i := range f.shards {
		f.begin(line.ShardID(i), origin, now)
	}
	f.act()
	f.recorder.Sent(origin, Now())
}

// Exclude gives up on shards.
func (f *Fanout) Exclude(reason string, shards ...line.ShardID) {
	now := Now()
	for _, shard := range shards {
		if r := f.remote(shard); r != nil {
			f.excludeRemote(shard, r, reason)
		} else {
			f.scatter.Exclude(shard, reason, now)
		}
	}
	f.act()
}

// ExcludeUnreachable is scatter.Scatter.ExcludeUnreachable.
func (f *Fanout) ExcludeUnreachable() {
	f.scatter.ExcludeUnreachable(Now())
	f.act()
}

// Suspended says that the caller was away for d, which is no fault of the shards.
func (f *Fanout) Suspended(d time.Duration) { f.scatter.Suspended(d) }

// Received adds to the lines that a shard has sent, for the statistics.
func (f *Fanout) Received(shard line.ShardID, lines, bytes int) {
	if r := f.remote(shard); r != nil {
		r.lines += int64(lines)
	} else {
		f.shards[shard].lines += int64(lines)
	}
	f.bytes += int64(bytes)
}

// Wait runs the search until the Asker has heard something, or until the given
// time. It fails with ErrDeadline, or with the context's error.
func (f *Fanout) Wait(until scatter.Time) error {
	f.news = false
	for {
		now := Now() // before the events, so that none that came by then is missed
		f.events = f.inbox.take(f.events)
		var taken answers
		for i := range f.events {
			f.handle(&f.events[i], &taken)
		}
		f.recordAnswers(&taken, now)
		if now >= f.budget.Stop() {
			f.scatter.Expire(now)
			f.abandonRemotes()
			f.act()
			return ErrDeadline
		}
		next := min(f.detour(now), f.scatter.Tick(now))
		if f.act() {
			continue
		}
		if f.news || now >= until {
			return f.ctx.Err()
		}
		if err := f.sleep(now, min(next, until, f.budget.Stop())); err != nil {
			return err
		}
	}
}

// sleep waits for an eighth of the open rounds to answer, or for a while.
func (f *Fanout) sleep(now, until scatter.Time) error {
	events := max(1, f.scatter.Open()/8)
	if events > 1 {
		until = min(until, now+min(max(time.Millisecond, (now-f.budget.Arrival)/8), 5*time.Millisecond))
	}
	if !f.inbox.arm(events) {
		return nil
	}
	f.timer.Reset(until - now)
	from := Now()
	defer func() {
		woke := Now()
		f.cluster.lag.Woke(until, woke)
		f.recordWait(from, woke)
	}()
	select {
	case <-f.inbox.wake:
	case <-f.timer.C:
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
	return nil
}

func (f *Fanout) handle(e *event, taken *answers) {
	if e.broken != nil {
		f.pathBroke(*e.broken, e.at)
		return
	}
	if e.remote != nil {
		f.handleRemote(e.remote, e.at)
		return
	}
	a := e.reply.Answering()
	f.scatter.Load(a.Shard, a.Serial, a.Load, e.at)
	f.ride.observe(&a.Load)
	switch reply := e.reply.(type) {
	case *msg.Working:
		f.heard = e.at
		f.scatter.Working(a.Shard, a.Serial, e.at)
		if reply.Stalled {
			f.scatter.Stalled(a.Shard, a.Serial, e.at)
		}
		if reply.Archive && !f.readsArchive {
			f.readsArchive, f.news = true, true
			f.scatter.LeaveSpareTime() // Racing would only download the same again.
		}
	case *msg.ReadRefused:
		if reply.Full {
			f.scatter.Full(a.Shard, a.Serial, reply.Reason, e.at)
			f.news = f.news || f.NoRoom()
			return
		}
		f.scatter.Refused(a.Shard, a.Serial, reply.Reason, e.at)
		if reply.CouldPartly {
			f.scatter.SettleForPart(a.Shard)
		}
	default:
		if a.Unproven && f.shards[a.Shard].uninformed {
			f.scatter.Refused(a.Shard, a.Serial, reasonUninformed, e.at)
			return
		}
		node, asked := f.scatter.Running(a.Shard, a.Serial)
		if !f.scatter.Replied(a.Shard, a.Serial, a.Unproven || a.LeftOut != "", e.at) {
			return
		}
		f.news, f.heard = true, e.at
		taken.add(e, node, asked)
		f.shards[a.Shard].leftOut = cmp.Or(f.shards[a.Shard].leftOut, a.LeftOut)
		f.shards[a.Shard].loss = f.shards[a.Shard].loss.Join(a.Loss)
		// Shards that are added after the first barrier hold nothing that the search owes.
		if !f.shards[a.Shard].replied {
			f.shards[a.Shard].replied = true
			f.recordFirst(e, node, asked)
			f.Learn(a.Shards)
		}
		if err := f.asker.Reply(a.Shard, reply); err != nil {
			f.scatter.Exclude(a.Shard, err.Error(), e.at)
		}
	}
}

// act carries out the scatter's actions, and reports whether a send failed,
// which changes what is due.
func (f *Fanout) act() (failed bool) {
	for {
		f.actions = append(f.actions[:0], f.scatter.Actions()...)
		if len(f.actions) == 0 {
			return failed
		}
		now := Now()
		bySector := f.groupBySector() && f.ride.train == nil
		for i, a := range f.actions {
			if bySector && i > 0 && sectorOf(a) != sectorOf(f.actions[i-1]) {
				f.flush(false)
			}
			switch a.Verb {
			case scatter.Send:
				if !f.send(a, now) {
					f.scatter.Refused(a.Shard, a.Serial, scatter.ReasonDisconnected, now)
					failed = true
				}
			case scatter.Cancel:
				f.cancel(a)
			case scatter.Exclude:
				f.news = true
				f.asker.Excluded(a.Shard)
			}
		}
		if f.ride.train == nil {
			f.flush(len(f.held) == 1) // One write costs less than waking a thread for it.
		}
	}
}
