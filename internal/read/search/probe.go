package search

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// probeShare is the part of a request's timeout that all of its probes may take.
	probeShare = 8
	// maxProbers bounds the requests of one gateway that probe at once.
	maxProbers = 8
	// namesPerShard and maxNames bound the names among which a suggestion is sought.
	namesPerShard, maxNames = 2000, 10_000
	// maxNameLength leaves out names that nobody would type.
	maxNameLength = 128
)

// prober asks the shards small questions about a call's range, once the call's answer
// is known. A probe that cannot be afforded, or does not end in time, learns nothing.
type prober struct {
	call *Call
	// lookBack makes the search for a line begin so much before the call's range.
	lookBack time.Duration
	// until is set by the first probe.
	until scatter.Time
	// own is the call's Fanout, which is set aside from began until close.
	own   *fanout.Fanout
	began scatter.Time
}

// start reports whether there is room and time for a probe. The first one replaces the
// call's Fanout, so that a slow shard cannot keep the answer until its deadline.
func (p *prober) start() bool {
	c, now := p.call, fanout.Now()
	if p.until != 0 {
		return now < p.until
	}
	budget := scatter.Budget{Arrival: now, Timeout: min(c.Budget.Timeout/probeShare, c.Budget.Stop()-now), Lag: c.Budget.Lag}
	if budget.Timeout <= 0 || c.service.admission.stats().Waiting > 0 {
		return false
	}
	select {
	case c.service.probers <- struct{}{}:
	default:
		return false
	}
	p.own, p.began = c.Fanout, now
	c.Fanout = c.startAside(budget, critpath.Hints)
	p.until = budget.Stop()
	return true
}

func (p *prober) close() {
	if p.until != 0 {
		<-p.call.service.probers
		p.call.Fanout.Close()
		p.call.Fanout = p.own
		p.own.Suspended(fanout.Now() - p.began)
	}
}

// newest returns the newest line that a query matches. If it returns none, absent says
// whether every shard answered that it has none.
func (p *prober) newest(source string) (found *api.Line, absent bool) {
	q, err := syntax.Parse(source)
	if err != nil {
		return nil, false
	}
	return p.newestOf(q.ToRun())
}

// newestOf is newest for the lines of a plan.
func (p *prober) newestOf(plan *query.Plan) (found *api.Line, absent bool) {
	q, err := plan.Lines().Encode()
	if err != nil || !p.start() {
		return nil, false
	}
	c := p.call
	at := firstCursor("", merge.Descending, min(c.From, c.From-int64(p.lookBack)), c.To) // min guards against an overflow
	page := Page{Plan: q, Order: merge.Descending, Start: at.position.Key, End: at.end(), Limit: 1}
	config := c.mergeOf(page)
	config.Limit = 1 // whether more lines follow does not matter
	s := c.newScanner(q, config)
	defer s.close()
	outcome, err := s.page(page, func(body []byte) error { return json.Unmarshal(body, &found) })
	if err != nil {
		return nil, false
	}
	if found != nil {
		return found, false
	}
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) string { return c.Reason(shard, outcome.Shards[shard]) })
	return nil, summary.Status == api.Complete
}

// names returns the field names of the shards that answer in time, in order.
func (p *prober) names() []string {
	if !p.start() {
		return nil
	}
	c := p.call
	asker := &nameSampler{request: msg.ListFields{From: c.From, To: c.To, Limit: namesPerShard}, names: map[string]bool{}}
	c.Fanout.Use(asker)
	defer c.Fanout.Use(nil)
	c.Fanout.AskAll()
	for err := error(nil); err == nil && c.Fanout.Open() > 0; {
		err = c.Wait(p.until)
	}
	return slices.Sorted(maps.Keys(asker.names))
}

// nameSampler gathers field names. Unlike a listing, it may leave any of them out.
type nameSampler struct {
	request msg.ListFields
	names   map[string]bool
}

func (s *nameSampler) Request(line.ShardID) msg.Request { return &s.request }

func (s *nameSampler) Excluded(line.ShardID) {}

func (s *nameSampler) Reply(_ line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.FieldNames)
	if !ok {
		return fmt.Errorf("a request for field names was answered with a %T", reply)
	}
	for _, name := range m.Names {
		if len(s.names) < maxNames && len(name) <= maxNameLength && !s.names[name] {
			s.names[strings.Clone(name)] = true
		}
	}
	return nil
}
