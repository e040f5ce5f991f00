package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Config is what a replica starts from.
type Config struct {
	Self shardmap.NodeID
	// Shard comes from the node's map. The disk's own counts if it is newer.
	Shard  shardmap.Shard
	Log    Log
	Host   Host
	Memory Memory // may be nil
	Rand   *rand.Rand
	Logger *slog.Logger // may be nil
}

// Replica is one node's part in one shard. Each exported method, and each
// job's then, is an event. Events must not overlap, and the callbacks given to
// them run inside later events, so they must not call the replica. After every
// event the host reads Deadline, and Report if it wants to.
type Replica struct {
	self   shardmap.NodeID
	log    Log
	host   Host
	rand   *rand.Rand
	logger *slog.Logger

	state
	disk
	proof
	receipts
	writes
	reads
	arbitration
	pendingEvidence
	release

	peers []*peer
	// givenUp has a peer for each node in the configuration's GivenUp, in that order.
	givenUp []*peer

	recent  recent
	survey  survey
	rules   rulesFence
	copying *peer     // the one whose pulls may look up and fetch
	copyAt  time.Time // when a pull may next fetch
	serving int       // peers' requests that await the disk
	request uint64    // the last request number used
	stopped bool
	stats   Stats

	now, wakeAt time.Time
}

// Stats counts a replica's work since it started.
type Stats struct {
	Barriers, BarrierHedges, BarrierFetches, Appeals uint64 // requests sent
	RepairedBatches, RepairedSegments, RepairedBytes uint64 // fetched by pulls
	// Lag is the batches that the replica knows itself to lack.
	Lag uint64
	// WriteBytes is the size of the writes that await a confirmation.
	WriteBytes int
}

// New starts a replica, unproven. It is an event, and already uses the Host.
func New(c Config) (*Replica, error) {
	s, err := loadState(c.Log.State())
	if err != nil {
		return nil, err
	}
	r := &Replica{
		self: c.Self, log: c.Log, host: c.Host, rand: c.Rand, state: s,
		pendingEvidence: pendingEvidence{displaced: map[shardmap.NodeID]displaced{}},
		logger:          cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		request:         c.Rand.Uint64N(1 << 34), // so that no reply to an earlier run matches
	}
	r.now, r.memory = r.host.Now(), c.Memory
	r.history.notAfter(r.now)
	if r.end > r.log.End() {
		r.lose("the log is shorter than its record says")
	}
	r.end = r.log.End()
	if n := len(r.proofs); n > 0 {
		r.provenFrom = r.proofs[n-1].From
	}
	r.start()
	r.Configure(c.Shard)
	return r, nil
}

// Configure gives the replica its shard's entry from a new map.
func (r *Replica) Configure(s shardmap.Shard) {
	r.begin()
	r.takeMarks(s.Seen)
	if s.Epoch > r.config.Epoch {
		r.adopt(s)
	} else if r.inEpoch(s.Epoch, s.Members) {
		r.config.Doubts, r.config.Seen = s.Doubts, s.Seen
		r.config.Acknowledged = max(r.config.Acknowledged, s.Acknowledged)
		r.config.Fence.SurveyFrom = s.Fence.SurveyFrom
		wasLearner := r.isLearner()
		r.config.Learner, r.config.Retired = s.Learner, s.Retired
		if r.isLearner() != wasLearner {
			r.startOver()
		}
	}
	r.advance()
}

// Expire lets the log delete batches that arrived before horizon (Unix
// nanoseconds). From then on the replica neither copies such a batch, nor lets
// one stand for a later copy.
func (r *Replica) Expire(horizon int64, others ...line.Horizon) { r.log.Expire(horizon, others...) }

// Tick lets time pass. Call it at Deadline, and when the store reports damage.
func (r *Replica) Tick() {
	r.begin()
	r.advance()
}

// Deadline is when Tick is next due. The zero time means never.
func (r *Replica) Deadline() time.Time { return r.wakeAt }

// Connected says that a connection to a node has opened or closed. Requests on
// the one before it will get no reply.
func (r *Replica) Connected(node shardmap.NodeID, urgent, up bool) {
	r.begin()
	if p := r.peer(node); p != nil {
		t := p.pull
		if urgent {
			t = p.barrier
		}
		if !up && t != nil && t.stage == asked {
			r.fail(t, msg.ReasonAlone)
		}
		if up && !urgent {
			p.pullAt, p.failures, p.timeouts = r.now, 0, 0
		}
		p.unanswered = p.unanswered || !up && !urgent
	}
	if urgent && !up && node == r.config.Arbitration.Arbiter && r.appeal.request != 0 {
		r.appealFailed()
	}
	r.advance()
}

// Stop refuses all that waits and all that follows, and stores the cursors.
// Jobs that are under way still finish.
func (r *Replica) Stop() {
	r.begin()
	r.stopped = true
	r.startOver()
	r.changed()
	r.advance()
}

// Shard is the newest configuration that the replica has heard of.
func (r *Replica) Shard() shardmap.Shard { return r.config }

// Report is what control should be told.
func (r *Replica) Report() shardmap.Report {
	report := shardmap.Report{
		Shard: r.config.ID, Epoch: r.storedEpoch,
		Proven: r.proven, Synced: r.synced && r.lag() <= uint64(r.recent.allowance.farBehind()), Lost: r.lost, Failing: r.failing(),
		Unpooled: r.unpooled, Recovering: r.recovering(), Unwitnessed: r.witnessing == unwitnessed,
	}
	report.Synced = report.Synced && !report.Unwitnessed // No member may be added, since it would wait for nobody.
	report.Cleared = r.config.Arbitration.Exists() && r.mayConfirm()
	report.Alone = r.termAlone() != 0
	if r.proven {
		report.Incarnation, report.Recovered = uint64(r.chain.last()), r.recovered()
	} else if r.isLearner() && r.synced {
		report.Incarnation = uint64(r.chain.last())
	}
	if r.proven || r.config.Forming {
		report.Unanswered = r.unanswered()
	}
	for _, p := range r.peers {
		awaited := !p.told || !p.pulled() && r.allTold()
		if awaited && !r.proven && !r.isLearner() && report.Awaiting == 0 {
			report.Awaiting = p.id
		}
	}
	r.reportSurvey(&report)
	return report
}

// Stats returns the replica's counters.
func (r *Replica) Stats() Stats {
	s := r.stats
	s.WriteBytes, s.Lag = r.writeBytes, r.lag()
	return s
}

func (r *Replica) lag() (batches uint64) {
	for _, p := range r.peers {
		batches = max(batches, p.lag)
	}
	return batches
}

// begin opens every event. Nothing is promised on a store known to be damaged.
func (r *Replica) begin() {
	r.now = r.host.Now()
	if r.damaged {
		return
	}
	if err := r.log.Damage(); err != nil {
		r.damaged = true
		r.lose(err.Error())
		r.reincarnate(0)
	}
}

// advance closes every event, by starting whatever can now be done.
func (r *Replica) advance() {
	r.wakeAt = time.Time{}
	r.advanceOldMarks()
	r.advanceDebts()
	r.advanceReads()
	r.advanceFooting()
	r.advancePulls()
	r.advanceRecovery()
	r.advanceRelease()
	r.advanceTakingBack()
	r.advanceProofWithoutRoom()
	r.advanceProof()
	r.advanceRegistration()
	r.advanceSurvey()
	r.advanceDisk()
	r.leaveReceipt()
}

// due reports whether a time has come. If not, it asks for a Tick then.
func (r *Replica) due(at time.Time) bool {
	if !at.After(r.now) {
		return true
	}
	if r.wakeAt.IsZero() || at.Before(r.wakeAt) {
		r.wakeAt = at
	}
	return false
}

// run starts a job, whose then is an event like any other.
func (r *Replica) run(q Queue, work, then func()) {
	r.host.Go(q, work, func() {
		r.begin()
		then()
		r.advance()
	})
}

// refusal says why the replica may not confirm or vouch, or is 0 if it may.
func (r *Replica) refusal() msg.Reason {
	switch {
	case r.stopped:
		return msg.ReasonStopping
	case !r.config.IsMember(r.self):
		return msg.ReasonNotMember
	case !r.config.Serving():
		return msg.ReasonForming
	case !r.proven:
		return msg.ReasonUnproven
	}
	return 0
}

// vouched is the end of what peers are told of. It covers all that this replica
// has confirmed, and nothing that a crash could take back.
func (r *Replica) vouched() line.Pos { return min(r.durable, r.end) }

func (r *Replica) inEpoch(e shardmap.Epoch, members []shardmap.NodeID) bool {
	return e == r.config.Epoch && slices.Equal(members, r.config.Members)
}

func (r *Replica) isSource() bool { return r.config.IsMember(r.self) || r.self == r.config.Leaving }

func (r *Replica) isLearner() bool { return r.self == r.config.Learner }

func (r *Replica) peer(id shardmap.NodeID) *peer {
	for _, peers := range [...][]*peer{r.peers, r.givenUp, r.heirs} {
		for _, p := range peers {
			if p.id == id {
				return p
			}
		}
	}
	return nil
}
