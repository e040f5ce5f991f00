package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// advancePulls keeps a pull going to each peer, at its own pace.
func (r *Replica) advancePulls() {
	if r.copying != nil {
		r.step(r.copying.pull) // first, since a timeout frees the turn to copy
	}
	for _, p := range r.peers {
		r.step(p.pull)
		// An incarnation is on this disk before any peer hears of it.
		needless := p.id == r.config.Leaving && (r.proven || r.isLearner())
		if needless && p.pull == nil { // its last listing may not have been the end
			r.yield(p)
			p.lag = 0
		}
		burst := p.failures == 0 && r.end >= p.endAtPull+r.recent.allowance.pullBatches()
		if p.pull != nil || !r.stored() && !r.provingWithoutRoom() || needless || !burst && !r.due(p.pullAt) {
			continue
		}
		r.startPull(p)
	}
}

func (r *Replica) startPull(p *peer) {
	p.endAtPull = r.end
	p.pull = &transfer{peer: p, second: r.allTold(), started: r.now, ownEnd: r.end, lastDebt: r.lastDebt}
	r.ask(p.pull, &msg.Pull{
		Config: r.config, Known: r.announcement(), Cursor: r.cursors[p.id],
		Rebuilding: !r.proven && !r.synced && !r.entering(), Charges: r.charges, Lost: r.lost,
		Marks: r.withDisplaced(p.pull, slices.Concat(r.evidence, r.marks())), Saved: r.accusers,
	})
}

func (r *Replica) pullFinished(t *transfer) {
	p, m := t.peer, t.listing
	p.lag, p.pullAt = t.unlisted(), r.now
	if m.Left == 0 {
		r.yield(p)
		r.inherit(m.Cursors)
		r.fillHole(m.Cursors)
	}
	if m.Left > 0 {
		if r.proven && !t.fetched { // A long log with nothing new must not keep the other peer's batches waiting.
			r.yield(p)
		}
		p.failures = 0
		return
	}
	if p.givenUp {
		r.recoveryFinished(p, m)
		return
	}
	r.noteMadeGood(t)
	if t.second && r.mayRestOn(p, m) {
		p.proofPull, p.wasLost = pulledBy(m), m.Lost
		r.restOn(p, m)
	}
	quick := !r.isLearner() || r.now.Sub(t.started) < caughtUpWithin
	p.synced = p.synced || m.Proven && quick && !m.Unstored
	proving := !r.proven && r.isSource()
	if proving && !t.second && r.allTold() {
		return // the second round starts at once
	}
	if !p.synced || proving && !p.pulled() {
		r.retryPull(p)
		return
	}
	p.failures = 0
	switch {
	case len(m.Refs) > r.recent.allowance.farBehind() || t.fetched:
		p.interval = pullInterval / 4 // keep the next barrier short
	case r.isLearner() || p.unanswered: // Control acts on what it last heard of either.
		p.interval = pullInterval
	case len(m.Refs) > 0:
		p.interval = min(2*p.interval, calmPullInterval)
	default:
		p.interval = min(2*p.interval, idlePullInterval)
	}
	p.pullAt = r.now.Add(p.interval)
	if r.awaitsRules(p) {
		p.pullAt = r.now.Add(rulesPull)
	}
}

// yield lets other peers' pulls copy.
func (r *Replica) yield(p *peer) {
	if r.copying == p {
		r.copying = nil
	}
}

func (r *Replica) retryPull(p *peer) {
	r.yield(p)
	p.lag = 0 // unknown, and no reason to hold up writes
	p.pullAt = r.now.Add(backoff.Policy{Min: minRetry, Max: maxRetry}.Doubled(p.failures))
	p.failures++
	r.due(p.pullAt)
}
