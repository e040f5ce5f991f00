package search

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// DefaultTimeout and MaxTimeout bound the timeout parameter.
	DefaultTimeout = api.DefaultTimeout
	MaxTimeout     = api.MaxTimeout

	// writeGrace is how long after the deadline a slow reader is cut off.
	writeGrace = 500 * time.Millisecond
)

var (
	// ErrBusy refuses a call that there is no room or time for.
	ErrBusy  = admit.ErrBusy
	errEnded = errors.New("the request was cancelled, or what its credentials may read has changed: ask again")
	errNoMap = errors.New("the gateway has no shard map yet: the cluster is starting, or has not been created")
)

// Request is what a call is asked, by whatever protocol.
type Request struct {
	// Name is the kind of call, for the metrics and the log.
	Name string
	// Form holds the parameters.
	Form url.Values
	// Budget has the request's Arrival and Lag. Its Timeout is a parameter.
	Budget scatter.Budget
	// Shareable says that another request with this Name and Form would be served in the same way.
	Shareable bool

	// asked is set for a part of another call, mostly another cluster's. It says which datasets that one may read.
	asked *msg.SourceRequest
}

// Refusal is why a call gave no answer.
type Refusal struct {
	Err error
	// Busy, which comes with ErrBusy, is the answer in which every shard is missing.
	Busy any
}

// Call is one request that reads the shards.
type Call struct {
	// Form holds the request's parameters.
	Form url.Values
	// Budget counts from the request's arrival. Admit reads it.
	Budget scatter.Budget
	// Datasets are the only ones that the call reads. Its Fanout lists them in every request.
	Datasets line.DatasetList
	// Shards is the number of this cluster's shards, or 0 if the call reads only other clusters.
	Shards int
	// From and To are the times searched, for the summary. Range sets them.
	From, To int64
	// Hints lead those in the summary. Plan sets them.
	Hints []api.Hint
	// Fanout is set by Admit.
	Fanout *fanout.Fanout

	service *Service
	name    string
	ctx     context.Context
	trace   bool
	permit  *permit
	out     output
	// path is nil for a call that has been renewed, which has no one answer to wait for.
	path *critpath.Recorder
	// span is nil unless the call has the parameter cluster.
	span *span
	// namesDatasets says that Datasets came from the parameter.
	namesDatasets bool
	// unvouched says that the settings by which Datasets were chosen may be out of date.
	unvouched bool
	// work is how much has been done since overdue last looked at the clock.
	work   int
	gaveUp bool
	// turnBegan is when takeTurns last let the call go on.
	turnBegan scatter.Time
	// rangeUnconfirmed says that From or To rests on one machine's clock.
	rangeUnconfirmed bool
	// ranged says that From and To are settled.
	ranged bool
	// spent is the time that subqueries took, by which the Budget starts later than the request.
	spent time.Duration
	// sumUntil, if set, is when a sum of cells must be given up, so that there is time to answer without the rest.
	sumUntil scatter.Time

	// layout is the map by which Shards and Datasets were chosen.
	layout *shardmap.Map
	// flight is the one that the call leads, or nil. It has so many followers once doorClosed is set.
	flight     *flight
	doorClosed bool
	followers  int
	// gathered is how long the call has waited for equal ones, which is no sign of overload.
	gathered time.Duration
	// answered is the summary that has been recorded.
	answered *api.Summary

	// asked is the Request's.
	asked *msg.SourceRequest
	// sourceKind is what admission goes by, in a round of another cluster.
	sourceKind admit.Kind
	// given, unless it is nil, is a plan from another language, which takes the place of the q parameter.
	given *query.Plan
	// parsed is the call's query, unless it is an inner one. planBytes is the size of its plan.
	parsed    *syntax.Query
	planBytes int
	// wantsAdvice asks for the hints that depend on stored lines. matched then counts the answer's lines.
	wantsAdvice bool
	matched     int64
	// rareWithin, if set, withholds the hint on a field that the range lacks, if a line has it up to so long before.
	rareWithin time.Duration
	// valueHints tell of values that statistics left out or mixed. They come with the answer, and need no probe.
	valueHints []api.Hint
	// durations are the fields that statistics read as seconds.
	durations []string
	// samples counts the log lines that were sent inside patterns, which the summary does not.
	samples int64
}

// Run serves one call, whose answer goes to a sink. serve reads the parameters, calls Admit, and ends with
// Finish or FinishList. If that fails before anything has been sent, Run returns the refusal for its caller to pass on, and otherwise nil.
func (s *Service) Run(ctx context.Context, request Request, sink Sink, serve func(*Call) error) *Refusal {
	c := s.newCall(ctx, request)
	c.out.sink = sink
	defer c.close()
	err := c.open()
	if err == nil && request.Shareable && !c.unvouched && c.Remotes() == 0 {
		err = c.serveOrShare(serve)
	} else if err == nil {
		err = serve(c)
	}
	if empty, ok := errors.AsType[*emptyAnswerError](err); ok {
		err = c.sendEmpty(empty)
	}
	if err = c.land(err); err == nil {
		return nil
	}
	return c.fail(err)
}

func (s *Service) newCall(ctx context.Context, request Request) *Call {
	return &Call{Form: request.Form, Budget: request.Budget, service: s, name: request.Name, asked: request.asked, ctx: ctx, path: critpath.New(request.Budget.Arrival)}
}

// open reads the parameters that every call has.
func (c *Call) open() (err error) {
	if err := c.checkParameters(); err != nil {
		return err
	}
	c.Budget.Timeout, err = c.Duration("timeout", DefaultTimeout, MaxTimeout)
	if err != nil {
		return err
	}
	if trace := c.Form.Get("trace"); trace != "" {
		c.trace, err = strconv.ParseBool(trace)
		if err != nil {
			return errors.New("trace must be true or false")
		}
	}
	if m := c.service.cluster.Map(); m == nil || len(m.Shards) == 0 {
		return errNoMap
	}
	c.unvouched = !c.service.Vouch(c.ctx, c.Budget)
	m := c.service.cluster.Map()
	c.layout, c.Shards = m, m.Searched()
	if c.unvouched && c.service.config.Guarded {
		return ErrBusy
	}
	if err := c.refuseEarlyOrigin(); err != nil {
		return err
	}
	if strings.Join(c.Form["cluster"], "") != "" {
		err = c.chooseClusters(m.Settings)
	} else {
		c.Datasets, c.namesDatasets, err = c.chooseDatasets(m.Settings)
	}
	if c.unvouched && err != nil { // The dataset may be new.
		return ErrBusy
	}
	return err
}

// Admit waits for admission with leastBytes of memory beside that of its requests, and starts the Fanout.
// A call is bulk if it may run long or move many lines.
func (c *Call) Admit(leastBytes int, bulk bool) (err error) {
	ctx := c.ctx
	c.path.Spent(critpath.Request, fanout.Now())
	c.permit, err = c.service.admission.enter(ctx, admit.Request{
		Flow: fair.Flow{Caller: c.service.config.Caller(ctx), Bulk: bulk}, Kind: c.kind(), Shards: cmp.Or(c.Shards, c.service.cluster.Map().Searched()),
		Payer: c.service.config.Payer(ctx), Assured: c.name == alertName,
		LeastBytes: leastBytes + c.questionBytes(), IdleBytes: outputBytes,
		Arrival: c.Budget.Arrival + c.gathered, Patience: c.Budget.Admit() - c.Budget.Arrival, Timeout: c.Budget.Timeout,
	})
	if err != nil {
		c.paceRefusal()
		return err
	}
	if err := c.awaitProcessor(ctx); err != nil {
		return err
	}
	c.Fanout = c.start(c.Budget, c.trace)
	c.Fanout.Expect(c.permit.search.Expected)
	if c.suitsRaces() && !bulk {
		c.Fanout.UseSpareTime()
	}
	c.Fanout.Record(c.path, "")
	c.path.Spent(critpath.Admission, fanout.Now())
	if c.rangeUnconfirmed {
		c.Fanout.Distrust(fanout.ReasonOneClock)
	}
	return nil
}

// suitsRaces reports whether somebody waits for the call, and its first replies are small.
func (c *Call) suitsRaces() bool {
	name := cmp.Or(c.sourceKind.Endpoint, c.name)
	return !c.service.config.NoRaces && (name == "overview" || name == "search" || name == "count" || name == "fields")
}

// awaitProcessor keeps a gateway that is short of processors from starting more than
// it can run, which would make every search late, and every request wait to be read.
// It is the last step before the first packet, so a search that nobody waits for ends here.
func (c *Call) awaitProcessor(ctx context.Context) error {
	const callCost, shardCost = 200 * time.Microsecond, 5 * time.Microsecond
	search := &c.permit.search
	waiting, cancel := context.WithTimeout(ctx, search.Started()+c.Budget.Timeout/4-fanout.Now())
	defer cancel()
	err := c.service.config.Pacer.Wait(waiting, search.Flow, time.Now(), callCost+time.Duration(c.Shards)*shardCost)
	if err != nil || ctx.Err() != nil || fanout.Now() >= c.Budget.Stop() {
		if ctx.Err() == nil {
			c.service.metrics.noProcessor.Inc()
		}
		return ErrBusy
	}
	return nil
}

// Renew replaces the Fanout with one that has its own budget, for a call that
// asks the shards again and again. It also brings Shards up to date.
func (c *Call) Renew(budget scatter.Budget) {
	c.Fanout.Close()
	c.path = nil
	c.Shards = c.service.cluster.Map().Searched()
	c.Fanout = c.start(budget, false)
}

func (c *Call) start(budget scatter.Budget, trace bool) *fanout.Fanout {
	c.takeOff()
	f := c.service.cluster.Start(c.ctx, c.Datasets, c.Shards, budget, trace)
	if c.span != nil {
		f.Span(&c.span.Span)
	}
	if c.permit != nil {
		f.Charge(c.permit.search.Payer, c.permit.search.Light)
	}
	if c.unvouched {
		f.Distrust(ReasonUnvouched)
	}
	return f
}

// LeaveWindow lets other searches take the call's room in the window, before it waits for something other than the shards.
func (c *Call) LeaveWindow() { c.permit.mayBlock(true) }

// Strays is the present map's StraysToTail.
func (c *Call) Strays() shardmap.Strays { return c.service.cluster.Map().StraysToTail() }

// RemovalMillis returns the horizons of the present map's Removals, and those in their preludes, in Unix milliseconds.
func (c *Call) RemovalMillis() (horizons []int64) {
	m := c.service.cluster.Map()
	for name, horizon := range m.Removals() {
		horizons = append(horizons, horizon/int64(time.Millisecond))
		if d := line.DatasetNamed(name); m.PreludeOf(d) != 0 {
			horizons = append(horizons, m.HorizonOf(d)/int64(time.Millisecond))
		}
	}
	return horizons
}

// Wait is Fanout.Wait, and meanwhile sends lines that have waited too long.
func (c *Call) Wait(until scatter.Time) error {
	now := fanout.Now()
	if len(c.out.buf) > 0 {
		if due := c.out.since + lingerTime; now < due {
			until = min(until, due)
		} else if err := c.Flush(); err != nil {
			return err
		}
	}
	c.permit.work(c.Fanout)
	if c.Fanout.ReadsArchive() {
		c.permit.detach()
	}
	c.permit.progress(c.Fanout.Open())
	if c.Remotes() > 0 {
		return c.waitWithRemotes(until)
	}
	return c.waitForShards(until)
}

func (c *Call) waitForShards(until scatter.Time) error {
	err := c.Fanout.Wait(until)
	if (err == nil || errors.Is(err, fanout.ErrDeadline)) && c.Fanout.NoRoom() && !c.out.started {
		c.permit.turnedDown()
		return ErrBusy
	}
	return err
}

func (c *Call) close() {
	c.endFlight(nil)          // after a panic
	_ = c.stopWritingBehind() // Only a call that has failed already has anything left to send.
	c.auditQuestion()
	if c.Fanout != nil {
		c.Fanout.Close()
	}
	if c.permit != nil {
		c.permit.leave()
		if !c.permit.search.Flow.Bulk && c.path != nil && c.name != alertName && c.Remotes() == 0 {
			c.service.yielding.waited(timeWaiting(c.path), fanout.Now())
		}
	}
	c.out.release()
}

// fail returns nil if it is too late to refuse the call.
func (c *Call) fail(err error) *Refusal {
	refusal, outcome := &Refusal{Err: err}, "invalid"
	switch {
	case c.out.started || c.ctx.Err() != nil:
		refusal, outcome = nil, "abandoned"
		c.auditAbandoned()
		if !c.out.started && errors.Is(c.ctx.Err(), context.Canceled) { // Its client may still be there.
			refusal = &Refusal{Err: errEnded}
		}
	case errors.Is(err, ErrForbidden):
		outcome = "denied"
	case errors.Is(err, errNoMap):
		outcome = "unavailable"
	case errors.Is(err, ErrBusy):
		refusal.Busy, outcome = c.busy(), string(api.Busy)
	}
	c.service.metrics.count(c.name, outcome)
	return refusal
}

func (c *Call) busy() any {
	if c.unvouched {
		return c.emptyReply(c.busySummary(ReasonUnvouched))
	}
	return c.emptyReply(c.busySummary("the gateway is busy"))
}

// busySummary lists every shard as missing.
func (c *Call) busySummary(reason string) api.Summary {
	s := api.Summary{Status: api.Busy, Answered: []int{}, Missing: make([]api.Missing, c.Shards)}
	for i := range s.Missing {
		s.Missing[i] = api.Missing{Shard: i, Reason: reason}
	}
	if c.span != nil {
		c.span.Refuse(&s, reason)
	}
	c.describe(&s)
	s.Stats.ElapsedMS = c.elapsedMS()
	return s
}

// emptyReply returns the call's kind of reply, with nothing but a summary.
func (c *Call) emptyReply(s api.Summary) any {
	switch c.name {
	case "count":
		return api.Count{Buckets: []api.Bucket{}, Summary: s}
	case "stats":
		return api.Statistics{Rows: []api.Row{}, Summary: s}
	}
	return api.Trailer{Summary: &s}
}

func (c *Call) elapsedMS() float64 {
	return float64((fanout.Now() - c.Budget.Arrival + c.spent).Microseconds()) / 1000
}

// describe says in a summary what was searched.
func (c *Call) describe(s *api.Summary) {
	s.Datasets, s.Stats.SharedWith = c.datasetsRead(), c.followers
	if c.From != 0 || c.To != 0 {
		s.From, s.To = time.Unix(0, c.From).UTC(), time.Unix(0, c.To).UTC()
	}
}

// Finish ends a stream of lines with its summary.
func (c *Call) Finish(summary *api.Summary) error {
	return c.finish(api.Trailer{Summary: summary}, 0, summary)
}

// finish sends the last record, but for its first bytes, which are already sent.
func (c *Call) finish(record any, sent int, summary *api.Summary) error {
	c.release(summary)
	c.complete(summary)
	return c.send(record, sent, summary)
}

// complete adds the range, the datasets and the hints to a summary.
func (c *Call) complete(summary *api.Summary) {
	c.describe(summary)
	summary.Stats.ElapsedMS += float64(c.spent.Microseconds()) / 1000
	summary.Hints = append(c.Hints, summary.Hints...)
	c.hintAtRetention(summary)
	c.advise(summary)
	c.addTimes(&summary.Stats, c.trace)
}

// release notes that the shards' work for the call has ended.
func (c *Call) release(summary *api.Summary) {
	c.permit.work(c.Fanout)
	c.Fanout.Use(nil)
	c.permit.finish(isWholeHere(summary))
}

func (c *Call) send(record any, sent int, summary *api.Summary) error {
	text, err := c.out.encode(record)
	if err != nil {
		return err
	}
	c.out.last = true
	if _, err := c.Write(text[sent:]); err != nil {
		return err
	}
	defer c.record(summary) // afterwards, since the log may block
	return c.Flush()
}

// record feeds the audit, the metrics and the log of slow searches.
func (c *Call) record(s *api.Summary) {
	c.answered = s
	c.auditAnswer(s)
	took, service := fanout.Now()-c.Budget.Arrival+c.spent, c.service
	service.metrics.observe(c.name, s, took)
	service.metrics.observePath(c.path)
	if slow := took >= service.config.SlowAfter && c.name != "tail"; !slow && s.Status == api.Complete || !service.slowLog.Allow() {
		return
	}
	const shown, queryBytes = 5, 200
	q := c.Form.Get("q")
	service.config.Log.Warn("slow or partial "+c.name,
		"caller", service.config.Caller(c.ctx), "q", q[:min(len(q), queryBytes)], "from", s.From, "to", s.To,
		"status", s.Status, "took", took, "lines", s.Lines, "shard_requests", s.Stats.ShardRequests, "hedges", s.Stats.Hedges,
		"slow", s.Stats.Slow[:min(len(s.Stats.Slow), shown)], "shards_missing", len(s.Missing), "missing", s.Missing[:min(len(s.Missing), shown)],
		pathAttr(c.path))
}
