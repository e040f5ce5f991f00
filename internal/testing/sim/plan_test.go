package sim

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
)

// weather is how bad a history's faults are, and so how much is demanded of it.
// In every weather the promises hold throughout.
type weather string

const (
	// fair has one fault at a time, on one node. Every write must succeed, and
	// every search be complete.
	fair weather = "fair"
	// storm has any number of faults, but only one hurt disk at a time. The
	// cluster must recover by itself, with every saved line.
	storm weather = "storm"
	// disaster loses any number of disks and nodes. The cluster must recover once
	// an operator accepts the loss, and never call a damaged answer complete.
	disaster weather = "disaster"
	// split is a storm in which the operator gives up nodes that are only cut off.
	// The cluster must come to hold every line that either side saved.
	split weather = "split"
	// rollback is a storm that hurts no disk, and then takes saved lines from both
	// of their holders. Whoever has evidence of that must never call an answer without them complete.
	rollback weather = "rollback"
)

// plan is what a seed settles before its history starts. Each seed has only some
// of the faults, and its own speeds, so that rare mixtures are common in a few.
type plan struct {
	weather                 weather
	nodes, shards, gateways int
	grows                   bool // the operator adds shards
	deletes                 bool // the operator deletes lines
	races                   bool // the nodes have time to spare, so searches race their last shards
	pairs                   bool // a zone is down
	ships                   bool // a sender with no keys retries
	receipts                bool // senders retry through the real intake, across changes of the settings
	overlaps                bool // those senders do not wait for a try to end
	deletesRetried          bool // the operator deletes their lines
	sums                    bool // most questions are for statistics, sorted lines or patterns
	smallCredits            bool // the nodes answer those as if they had many more groups
	policy                  placement.Policy
	retention               time.Duration // 0 is off
	sealLines               int64
	noHeadroom              bool // logs get no room of their own, so a full disk has only its ballast
	controlShort            bool // a control member is down throughout, so no commit is deferred
	searchBytes             int  // a gateway's pool; 0 is the default
	sectorSize              int  // above 1, the nodes relay for each other
	burst                   int  // the searches that may run beside a gateway's first
	backlog                 int  // the writes that may wait on one connection

	// The longest that each usually takes.
	hop, fsync, pace time.Duration
	trainWait        time.Duration // if set, searches leave in trains, with that leeway
	jitter           time.Duration // the longest that one message in 8 takes

	length              time.Duration
	writeGap, searchGap time.Duration
	tie                 time.Duration // timestamps are multiples of this
	longLines           int           // the most bytes that a long line has
	longOneIn           int
	probes              bool // barriers follow acknowledgements; they also repair, and so can hide a bug
	auditOneIn          int

	faults                    []fault
	faultGap, faultTime       time.Duration
	datasets                  bool // each with a retention of its own
	stalls                    bool // of single search requests
	strikeWrites, strikeMoves bool
	early                     bool // the faults start while the shards are forming
}

func (w *world) newPlan() plan {
	const ms = time.Millisecond
	p := plan{
		weather: pick(w, []weather{fair, storm, storm, storm, storm, disaster, split, rollback}),
		nodes:   3 + w.rand.IntN(4), shards: 1 + w.rand.IntN(1+w.rand.IntN(5)), gateways: 2 + w.rand.IntN(2),
		policy: placement.Policy{
			ShrinkAfter: pick(w, []time.Duration{100 * ms, 300 * ms, placement.DefaultPolicy.ShrinkAfter}),
			// These are shorter than the defaults, so that a history has room for many moves.
			ReplaceAfter: w.between(500*ms, 3000*ms), OutageReplaceAfter: 5000 * ms, BalanceAfter: w.between(500*ms, 3000*ms),
		},
		sealLines: 8 << w.rand.IntN(6),
		backlog:   pick(w, []int{4, 1000, 1000}),

		hop: 100 * time.Microsecond << w.rand.IntN(5), fsync: ms << w.rand.IntN(5), pace: pick(w, []time.Duration{0, 0, 200 * ms}),

		length:    w.between(2*time.Second, 12*time.Second),
		tie:       pick(w, []time.Duration{1, ms, 1000 * ms}),
		longLines: pick(w, []int{0, 0, 6 << 10}), longOneIn: pick(w, []int{2, 16}), probes: w.oneIn(2), auditOneIn: 8 << w.rand.IntN(3),
	}
	p.writeGap, p.searchGap = p.length/time.Duration(20+w.rand.IntN(50)), p.length/time.Duration(10+w.rand.IntN(40))
	p.faultGap, p.faultTime = p.length/time.Duration(4+w.rand.IntN(24)), 500*ms<<w.rand.IntN(5)
	p.sectorSize = pick(w, []int{1, 2})
	if *alwaysRollBack {
		p.weather = rollback
	}
	if w.oneIn(32) {
		p.shards = 9 // enough for the merge to hold back credit until most have answered
	}
	if w.oneIn(5) || *alwaysExpire {
		p.retention = w.between(2*time.Second, 6*time.Second)
	}
	for len(p.faults) == 0 {
		p.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !w.oneIn(3) || p.weather == fair && !f.fair })
	}
	if p.weather == fair {
		return p
	}
	if p.weather == split || p.weather == rollback {
		p.length += 5 * time.Second
		p.faultGap *= time.Duration(1 + w.rand.IntN(8))
	}
	p.faults = append(p.faults, crashing, tampering, tampering) // no storm without crashes
	p.stalls, p.strikeWrites, p.strikeMoves, p.early = w.oneIn(3), w.oneIn(2), w.oneIn(2), w.oneIn(8)
	p.jitter = pick(w, []time.Duration{0, 0, 50 * ms, 400 * ms})
	if w.oneIn(6) {
		p.searchBytes = 1 << 10 << w.rand.IntN(10)
		if w.oneIn(8) {
			p.longLines, p.longOneIn = 128<<10, 16 // so that a page outgrows the pool
		}
	}
	return p
}
