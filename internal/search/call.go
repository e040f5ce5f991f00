package search

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/scatter"
)

const (
	// DefaultTimeout and MaxTimeout bound the timeout parameter.
	DefaultTimeout = 2 * time.Second
	MaxTimeout     = time.Hour

	maxFormBytes = 1 << 20
	// writeGrace is how long after the deadline a slow reader is cut off.
	writeGrace = 500 * time.Millisecond
)

var (
	// ErrBusy makes an endpoint answer 429.
	ErrBusy  = errors.New("busy")
	errNoMap = errors.New("the gateway has no shard map yet: the cluster is starting, or has not been created")
)

// Call is one HTTP request to an endpoint that reads the shards.
type Call struct {
	// Form holds the request's parameters.
	Form url.Values
	// Budget counts from the request's arrival. Admit reads it.
	Budget scatter.Budget
	// Shards is the number of shards.
	Shards int
	// From and To are the times searched, for the summary. Range sets them.
	From, To int64
	// Fanout is set by Admit.
	Fanout *fanout.Fanout

	service *Service
	name    string
	w       http.ResponseWriter
	r       *http.Request
	trace   bool
	ticket  *ticket
	out     output
	work    int // since overdue last looked at the clock
	gaveUp  bool
}

// Endpoint makes a handler of serve, which parses the parameters, calls Admit,
// and ends with Finish or FinishList. If it returns an error with nothing
// sent yet, the client gets that as a 400, or a 429 for ErrBusy.
func (s *Service) Endpoint(name string, serve func(*Call) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Call{Budget: scatter.Budget{Arrival: fanout.Now(), Lag: s.cluster.Lag()}, service: s, name: name, w: w, r: r}
		defer c.close()
		err := c.open()
		if err == nil {
			err = serve(c)
		}
		if err != nil {
			c.fail(err)
		}
	})
}

func (c *Call) open() (err error) {
	c.r.Body = http.MaxBytesReader(c.w, c.r.Body, maxFormBytes)
	if err := c.r.ParseForm(); err != nil {
		return err
	}
	if c.r.Method == http.MethodPost {
		if err := c.r.ParseMultipartForm(maxFormBytes); err != nil && !errors.Is(err, http.ErrNotMultipart) {
			return err
		}
		if n, _ := c.r.Body.Read(make([]byte, 1)); n > 0 && c.r.MultipartForm == nil {
			return errors.New("a POST takes its parameters as a form, with Content-Type: application/x-www-form-urlencoded")
		}
	}
	c.Form = c.r.Form
	if c.Budget.Timeout, err = c.Duration("timeout", DefaultTimeout, MaxTimeout); err != nil {
		return err
	}
	if trace := c.Form.Get("trace"); trace != "" {
		if c.trace, err = strconv.ParseBool(trace); err != nil {
			return errors.New("trace must be true or false")
		}
	}
	m := c.service.cluster.Map()
	if m == nil || len(m.Shards) == 0 {
		return errNoMap
	}
	c.Shards = len(m.Shards)
	return nil
}

// Admit waits for a turn and for leastBytes of memory, and starts the Fanout.
// A call is broad if it may run long or move many lines.
func (c *Call) Admit(leastBytes int, broad bool) (err error) {
	ctx := c.r.Context()
	from := origin{caller: c.service.config.Caller(ctx), query: c.Form.Get("q"), endpoint: c.name}
	c.ticket, err = c.service.admission.enter(ctx, from, leastBytes, broad, c.Budget)
	if err != nil {
		return err
	}
	if err := c.awaitTurn(ctx, from.caller); err != nil {
		return err
	}
	if !broad {
		c.service.yielding.sawNarrow(fanout.Now())
	}
	c.Fanout = c.service.cluster.Start(ctx, c.Budget, c.trace)
	return nil
}

// awaitTurn keeps a gateway that is short of processors from starting more than
// it can run, which would make every search late, and every request wait to be read.
func (c *Call) awaitTurn(ctx context.Context, caller string) error {
	const callCost, shardCost = 200 * time.Microsecond, 5 * time.Microsecond
	ctx, cancel := context.WithTimeout(ctx, c.ticket.admitted+c.Budget.Timeout/4-fanout.Now())
	defer cancel()
	if c.service.config.Turns.Wait(ctx, caller, time.Now(), callCost+time.Duration(c.Shards)*shardCost) != nil {
		return ErrBusy
	}
	// With many shards, searches that run together share packets, which is worth more.
	if c.Shards < fanout.MinWave {
		c.service.admission.started(fanout.Now() - c.ticket.admitted)
	}
	return nil
}

// Renew replaces the Fanout with one that has its own budget, for a call that
// asks the shards again and again.
func (c *Call) Renew(budget scatter.Budget) {
	c.Fanout.Close()
	c.Fanout = c.service.cluster.Start(c.r.Context(), budget, false)
}

// AwaitRounds runs the fan-out until each open round has ended, one way or another.
func (c *Call) AwaitRounds() error {
	for c.Fanout.Open() > 0 {
		if err := c.Wait(c.Budget.Deadline()); err != nil && !errors.Is(err, fanout.ErrDeadline) {
			return err
		}
	}
	return nil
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
	if c.ticket.seated {
		until = min(until, c.reviewSeat(now))
	}
	return c.Fanout.Wait(until)
}

// reviewSeat gives up the seat if it is time, and returns when to look again.
// A call that only waits for stuck shards puts no load on the cluster. They are
// stuck if they are few, or if the others were quick and all is silent since,
// unless other searches show that they are only slow.
func (c *Call) reviewSeat(now scatter.Time) (next scatter.Time) {
	t, heard := c.ticket, c.Fanout.Heard()
	switch ran := now - t.admitted; {
	case ran < seatTime:
		return t.admitted + seatTime
	case !t.broad && t.shardsAreSlow(now):
		if ran < longSeatTime {
			return min(now+seatTime, t.admitted+longSeatTime)
		}
		t.finished()
	case t.broad || c.Fanout.Open() <= (c.Shards+2)/3:
		t.stand()
	case ran < 2*seatTime:
		return t.admitted + 2*seatTime
	case heard != 0 && heard < t.admitted+seatTime/2:
		t.stand()
	case ran < longSeatTime:
		return t.admitted + longSeatTime
	default:
		t.finished()
	}
	return c.Budget.Deadline()
}

func (c *Call) close() {
	if c.Fanout != nil {
		c.Fanout.Close()
	}
	if c.ticket != nil {
		c.ticket.leave()
	}
	c.out.release()
}

func (c *Call) fail(err error) {
	// A form that came too slowly ends the context too, with the client still there.
	if c.out.started || c.Form != nil && c.r.Context().Err() != nil {
		c.service.metrics.count(c.name, "abandoned")
		return
	}
	c.out.buf = c.out.buf[:0]
	status, body := http.StatusBadRequest, any(api.Error{Error: err.Error()})
	switch mistake, inQuery := errors.AsType[*query.Error](err); {
	case inQuery:
		body = api.Error{Error: err.Error(), Position: &mistake.Offset}
	case errors.Is(err, errNoMap):
		status = http.StatusServiceUnavailable
	case errors.Is(err, ErrBusy):
		status, body = http.StatusTooManyRequests, c.busy()
	}
	if status != http.StatusBadRequest {
		c.w.Header().Set("Retry-After", "1")
	}
	c.service.metrics.count(c.name, refusals[status])
	c.w.Header().Set("Content-Type", "application/json")
	c.w.WriteHeader(status)
	_ = json.NewEncoder(c.w).Encode(body) // the client may be gone
}

var refusals = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusServiceUnavailable: "unavailable", http.StatusTooManyRequests: string(api.Busy),
}

func (c *Call) busy() any {
	s := api.Summary{Status: api.Busy, Answered: []int{}, Missing: make([]api.Missing, c.Shards)}
	for i := range s.Missing {
		s.Missing[i] = api.Missing{Shard: i, Reason: "the gateway is busy"}
	}
	c.date(&s)
	s.Stats.ElapsedMS = float64((fanout.Now() - c.Budget.Arrival).Microseconds()) / 1000
	if c.name == "count" {
		return api.Count{Buckets: []api.Bucket{}, Summary: s}
	}
	return api.Trailer{Summary: &s}
}

func (c *Call) date(s *api.Summary) {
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
	c.date(summary)
	c.Fanout.Use(nil)
	if c.ticket.finished(); summary.Status == api.Complete {
		c.ticket.completed()
	}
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

// record feeds the metrics and the log of slow searches.
func (c *Call) record(s *api.Summary) {
	took, service := fanout.Now()-c.Budget.Arrival, c.service
	service.metrics.observe(c.name, s, took)
	if slow := took >= service.config.SlowAfter && c.name != "tail"; !slow && s.Status == api.Complete || !service.slowLog.Allow() {
		return
	}
	const shown, queryBytes = 5, 200
	q := c.Form.Get("q")
	service.config.Log.Warn("slow or partial "+c.name,
		"caller", service.config.Caller(c.r.Context()), "q", q[:min(len(q), queryBytes)], "from", s.From, "to", s.To,
		"status", s.Status, "took", took, "lines", s.Lines, "shard_requests", s.Stats.ShardRequests, "hedges", s.Stats.Hedges,
		"slow", s.Stats.Slow[:min(len(s.Stats.Slow), shown)], "shards_missing", len(s.Missing), "missing", s.Missing[:min(len(s.Missing), shown)])
}
