package sim

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing/synctest"
	"time"
)

// patientSearch is the default deadline, and that of a search that has to be complete.
const patientSearch = 2 * time.Second

// question is a count, or a search with all of its pages.
type question struct {
	path    string
	form    url.Values
	matches func(*sent) bool
	// judge, if set, takes the place of the one that the path has.
	judge   func(*answer)
	timeout time.Duration
	// readTime is how long each write to the client takes.
	readTime time.Duration

	// A search scans from the newest end if descending, and delivers each page
	// the other way round if reversed.
	limit                int
	descending, reversed bool

	owed      []ack // saved before the first page began
	delivered map[*sent]bool
	last      *sent // in the order of the scan
}

// answer is one reply. It is the handler's http.ResponseWriter.
type answer struct {
	*question
	gateway      string
	began, took  time.Duration
	knownDeletes int // to the gateway, when the question began
	code         int
	header       http.Header
	body         bytes.Buffer
	bug          string

	ctx    context.Context
	cutOff time.Time
	wasCut bool
}

func (a *answer) Header() http.Header  { return a.header }
func (a *answer) WriteHeader(code int) { a.code = code }
func (a *answer) Flush()               {}

func (a *answer) SetWriteDeadline(at time.Time) error {
	a.cutOff = at
	return nil
}

func (a *answer) Write(p []byte) (int, error) {
	if wait := a.readTime; wait > 0 && !a.cutOff.IsZero() {
		a.wasCut = time.Until(a.cutOff) < wait
		select {
		case <-time.After(min(wait, time.Until(a.cutOff))):
		case <-a.ctx.Done():
		}
		if a.wasCut {
			return 0, os.ErrDeadlineExceeded
		}
	}
	return a.body.Write(p)
}

func (a *answer) String() string {
	return fmt.Sprintf("%s?%s on %s at %v", a.path, a.form.Encode(), a.gateway, a.began)
}

func timeParameter(unixNano int64) string {
	return time.Unix(0, unixNano).UTC().Format(time.RFC3339Nano)
}

// everything asks for every line that has been sent.
func (w *world) everything(path string) *question {
	all := "*"
	if w.plan.receipts { // The retried lines have a judge of their own.
		all = "request:*"
	}
	return &question{
		path: path, timeout: patientSearch, matches: func(*sent) bool { return true }, delivered: map[*sent]bool{},
		form: url.Values{"q": {all}, "from": {timeParameter(epoch.Add(-time.Hour).UnixNano())}, "to": {timeParameter(epoch.Add(time.Hour).UnixNano())}},
	}
}

func (w *world) newQuestion() *question {
	q := w.everything("search")
	switch word := pick(w, words); {
	case w.oneIn(3):
		q.form.Set("q", word)
		q.matches = func(s *sent) bool { return strings.HasPrefix(s.Message, word) }
	case w.oneIn(3) && len(w.acks) > 0: // the line most likely to be missed
		latest := w.acks[len(w.acks)-1].request
		q.form.Set("q", "request:="+latest.name)
		q.matches = func(s *sent) bool { return s.request == latest }
	}
	w.chooseDatasets(q)
	switch now := w.wall(&w.control.site); {
	case w.oneIn(4):
		q.form.Set("from", "5s")
		q.form.Del("to")
	case w.oneIn(4):
		from := now - int64(w.upTo(20*time.Second))
		from -= from % int64(w.plan.tie)
		q.form.Set("from", timeParameter(from))
		q.form.Set("to", timeParameter(from+int64(w.plan.tie)*w.rand.Int64N(100)))
	}
	if w.plan.weather != fair && !w.healing && !w.oneIn(3) {
		q.timeout = time.Millisecond + w.upTo(pick(w, []time.Duration{patientSearch, patientSearch, 64 * w.plan.hop}))
		if w.oneIn(8) {
			q.readTime = w.upTo(time.Second)
		}
	}
	if w.plan.sums && !w.oneIn(4) {
		w.makeSum(q)
		return q
	}
	if w.oneIn(4) {
		q.path = "count"
		if !w.oneIn(4) {
			q.form.Set("by", "request")
		}
		return q
	}

	deliverDescending := w.oneIn(3)
	q.descending = deliverDescending
	if deliverDescending {
		q.form.Set("order", "desc")
	}
	if !w.oneIn(4) {
		q.limit, q.descending = 1+w.rand.IntN(4<<w.rand.IntN(5)), !w.oneIn(3)
		q.form.Set(map[bool]string{true: "newest", false: "oldest"}[q.descending], strconv.Itoa(q.limit))
	}
	q.reversed = q.descending != deliverDescending
	if q.limit > 0 && !q.reversed && w.oneIn(2) {
		q.makeOverview()
	}
	return q
}

// keepSearching asks questions until the healing begins.
func (w *world) keepSearching() {
	if !w.healing {
		w.ask(w.newQuestion(), pick(w, w.gateways), w.turnPage)
		w.askInBurst()
		w.after(w.between(0, 2*w.plan.searchGap), w.keepSearching)
	}
}

func (w *world) turnPage(q *question, next string) {
	if next != "" && !w.oneIn(3) && !w.healing {
		w.after(w.upTo(time.Second), func() {
			q.form.Set("cursor", next)
			w.ask(q, pick(w, w.gateways), w.turnPage)
		})
	}
}

// ask puts a question to the gateway's real handler, unless that is down or
// occupied. It judges the answer, and passes on its cursor.
func (w *world) ask(q *question, g *gateway, then func(q *question, next string)) {
	r := g.run
	if !g.running() || r.searching > w.plan.burst {
		return
	}
	if !q.form.Has("cursor") {
		q.owed = w.acks
	}
	q.owed = w.owedBy(g, q.owed)
	q.form.Set("timeout", q.timeout.String())
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "/api/v1/"+q.path+"?"+q.form.Encode(), http.NoBody)
	if err != nil {
		panic(err)
	}
	a := &answer{question: q, gateway: g.name, began: w.now, code: http.StatusOK, header: http.Header{}, ctx: r.ctx}
	if r.layout != nil {
		a.knownDeletes = r.layout.DeleteCount()
	}
	w.tracef("asking %v", a)
	r.searching++
	ended, began := false, time.Now()
	go func() {
		defer func() {
			if p := recover(); p != nil {
				a.bug = fmt.Sprintf("%v\n%s", p, debug.Stack())
			}
			a.took = time.Since(began)
			w.post(g.index, func() {
				r.searching--
				ended = true
				if !r.dead {
					// A rollback may have come while the question was under way.
					q.owed = slices.DeleteFunc(slices.Clone(q.owed), func(owed ack) bool { return w.lostUnseen(r, owed) })
					then(q, w.judge(a))
				}
			})
		}()
		r.mux.ServeHTTP(a, request)
	}()
	synctest.Wait()
	r.after(q.timeout+time.Second, func() {
		if !ended {
			w.failf("promise 4: %v has not returned", a)
		}
	})
}
