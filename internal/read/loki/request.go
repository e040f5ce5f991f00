package loki

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/params"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/search"
)

// defaultTimeout lets a 503 reach Grafana, which waits 30 s.
const defaultTimeout = 20 * time.Second

// request is one HTTP request. All its calls share one deadline.
type request struct {
	*http.Request
	*service
	writer   http.ResponseWriter
	budget   scatter.Budget
	datasets []string
	// stream has the labels that make a line's stream, sorted.
	stream  []string
	held    lease
	buffers []*[bufferBytes]byte
}

// span is the times from one up to another, in Unix nanoseconds.
type span struct{ from, to int64 }

func (r *request) open() (err error) {
	r.budget = r.searches.NewBudget(r.Request)
	if err := params.ReadForeignForm(r.writer, r.Request); err != nil {
		return err
	}
	others := maps.Clone(r.Form)
	delete(others, "query")
	r.auditEntry().Query, r.auditEntry().Request = r.Form.Get("query"), others.Encode()

	r.budget.Timeout, err = r.duration("timeout", defaultTimeout)
	if err != nil {
		return err
	}
	r.budget.Timeout = min(r.budget.Timeout, search.MaxTimeout)
	if !r.searches.Vouch(r.Context(), r.budget) {
		return search.ErrUnvouched
	}
	known := r.settings()
	r.stream, r.datasets = known.StreamLabels(), r.Form["dataset"]
	tenants := r.Header.Get("X-Scope-OrgID")
	if tenants != "" && (known.HasOtherDatasets() || r.searches.ChoosesRemote(r.Context(), r.Form["cluster"])) {
		if r.datasets != nil { // A proxy may have set the header, to keep its client to one tenant.
			return errors.New("give either X-Scope-OrgID or the parameter dataset, and not both")
		}
		r.datasets = strings.Split(tenants, "|")
	}
	return nil
}

func (r *request) auditEntry() *audit.Entry { return audit.EntryOf(r.Context()) }

// run makes a call that has so much time, and adds what that read to the request's audit.
func (r *request) run(ctx context.Context, name string, form url.Values, timeout time.Duration, sink search.Sink, serve func(*search.Call) error) error {
	form["dataset"], form["cluster"] = r.datasets, r.Form["cluster"]
	form.Set("q", r.Form.Get("query")) // for the log of slow searches
	form.Set("timeout", fmt.Sprint(max(timeout.Milliseconds(), 1), "ms"))
	ctx = audit.Unrecorded(ctx)
	budget := scatter.Budget{Arrival: fanout.Now(), Lag: r.budget.Lag}
	refusal := r.searches.Run(ctx, search.Request{Name: name, Form: form, Budget: budget}, sink, serve)

	entry, own := r.auditEntry(), audit.EntryOf(ctx)
	entry.Datasets, entry.Verdict, entry.Lines = own.Datasets, own.Verdict, entry.Lines+own.Lines
	if entry.To.IsZero() || !own.To.IsZero() && own.From.Before(entry.From) {
		entry.From = own.From
	}
	if own.To.After(entry.To) {
		entry.To = own.To
	}
	if refusal != nil {
		return refusal.Err
	}
	return ctx.Err()
}

// answer gathers what a call sends.
type answer struct {
	request *request
	// take, if it is set, gets every record but the last as it arrives, and text then has only the last.
	take func(records []byte) error
	text []byte
	err  error
}

func (*answer) Begin(search.Head) {}

func (a *answer) Send(part []byte, _ bool) error {
	const copies = 2 // this one, and the reply that is made from it
	a.err = a.request.hold(copies * len(part))
	switch {
	case a.err != nil:
	case a.take != nil:
		a.err = a.pass(part)
	case a.text == nil:
		a.text = append(a.request.buffer(len(part)), part...)
	default:
		a.text = append(a.text, part...)
	}
	return a.err
}

// pass holds back a part's last record, which may be unfinished, or the answer's last.
func (a *answer) pass(part []byte) error {
	second := bytes.IndexByte(part, '\n') + 1
	if second == 0 {
		a.text = append(a.text, part...)
		return nil
	}
	a.text = append(a.text, part[:second]...)
	records := a.text
	if second < len(part) {
		if err := a.take(records); err != nil {
			return err
		}
		records = part[second:]
	}
	last := bytes.LastIndexByte(records[:len(records)-1], '\n') + 1
	err := a.take(records[:last])
	a.text = append(a.text[:0], records[last:]...)
	return err
}

// ask makes a call about a span, which must be complete. It decodes the answer's last record into last, unless that is nil, and returns those before it.
func (r *request) ask(name string, during span, form url.Values, last any, serve func(*search.Call) error) ([]byte, error) {
	return (&answer{request: r}).ask(name, during, form, last, serve)
}

func (a *answer) ask(name string, during span, form url.Values, last any, serve func(*search.Call) error) ([]byte, error) {
	r := a.request
	form.Set("from", time.Unix(0, during.from).UTC().Format(time.RFC3339Nano))
	form.Set("to", time.Unix(0, during.to).UTC().Format(time.RFC3339Nano))
	if err := r.run(r.Context(), name, form, r.timeLeft(), a, serve); err != nil || a.err != nil {
		return nil, cmp.Or(a.err, err)
	}
	end := bytes.LastIndexByte(bytes.TrimSpace(a.text), '\n') + 1
	var trailer api.Trailer
	switch err := json.Unmarshal(a.text[end:], &trailer); {
	case err == nil && trailer.Summary != nil && len(trailer.Summary.Missing) > 0:
		return nil, partialError(trailer.Summary.Missing)
	case err != nil || trailer.Summary == nil || trailer.Summary.Status != api.Complete:
		return nil, fmt.Errorf("the answer broke off: %w", context.DeadlineExceeded)
	case last != nil:
		return a.text[:end], json.Unmarshal(a.text[end:], last)
	}
	return a.text[:end], nil
}

func (r *request) timeLeft() time.Duration { return r.budget.Arrival + r.budget.Timeout - fanout.Now() }

// maxSums bounds the sums, by series and time, that one selector of a metric needs.
const maxSums = 200_000

var errManySums = fmt.Errorf("maximum number of series reached: the query needs over %d sums. Go by fewer labels, or use a longer step that divides the range", maxSums)

// evaluate works out a metric at the start of a span, and at each step up to and including its end.
func (r *request) evaluate(e logql.Expr, during span, step time.Duration) ([]logql.Series, error) {
	working := &lease{what: "working out the metric"}
	defer working.release()
	v := logql.Evaluator{Start: during.from, End: during.to, Step: step, Sums: r.sums, Hold: r.hold}
	v.Borrow = func(bytes int) error { return working.take(r, bytes) }
	v.SchemaOf = func(from, to int64) logql.Schema { return r.schemaOf(span{from, to}) }
	ctx, cancel := context.WithTimeout(r.Context(), r.timeLeft())
	defer cancel()
	all, err := v.Evaluate(ctx, e)
	if err != nil && errors.Is(err, ctx.Err()) {
		return nil, fmt.Errorf("the metric was not worked out in time: go by fewer labels, or give a longer timeout (%w)", err)
	}
	return all, err
}

func (r *request) sums(plan *query.Plan, from, to int64, step time.Duration) (all []agg.Timeline, err error) {
	if _, err := r.ask("stats", span{from, to}, url.Values{}, nil, search.WithPlan(plan, search.Timelines(step, maxSums, errManySums, &all))); err != nil {
		return nil, err
	}
	const groupBytes, sumBytes = 400, 64 // A sum takes that once the evaluator has put it in its series.
	size := 0
	for _, group := range all {
		size += groupBytes + len(group.Steps)*sumBytes
		for _, value := range group.By {
			size += len(value)
		}
	}
	return all, r.hold(size)
}
