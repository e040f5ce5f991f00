package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// retrying is the senders that go through the real intake, and the operator who changes the settings between their tries.
type retrying struct {
	policies   []policy
	retried    []*retried
	triesBegun int
	// retriedLines are by the start of their messages.
	retriedLines map[string]*retriedLine
	// retriedDeletes has the query of each of the world's deletes.
	retriedDeletes []func(*retriedLine) bool
}

// naming is how a sender names its dataset: by its role, by a text in a header or a parameter, or not at all.
type naming struct {
	byRole, inHeader bool
	text             string
}

// retried is a request that its sender repeats, byte for byte.
type retried struct {
	name string
	naming
	// keyed is false for a request that only its precise times identify.
	keyed bool
	body  []byte
	lines []*retriedLine
	tries []*try
	// receipts has one for each plan that has reached a node.
	receipts []*seenReceipt
}

// try is one sending of a request.
type try struct {
	gateway *gatewayRun
	began   time.Duration
	ended   time.Duration // or never
	saved   bool
	// The gateway had firstPolicy, and knew of so many deletes, as the try began. lastPolicy is set once it has ended.
	firstPolicy, lastPolicy int
	deletes                 int
}

func (w *world) newRetried() *retried {
	q := &retried{name: strconv.Itoa(len(w.retried)), keyed: !w.oneIn(3)}
	q.naming = naming{byRole: w.oneIn(4), inHeader: w.oneIn(2)}
	if !q.byRole {
		q.text = pick(w, []string{"", teamAlias, teamAlias, pick(w, w.latestPolicy().datasets)})
	}
	at := w.wall(&w.control.site) + int64(pick(w, []time.Duration{0, 0, -w.upTo(20 * time.Second), w.upTo(10 * time.Second)}))
	lines := 1 + w.rand.IntN(5)
	if !q.keyed {
		lines = 16
	}
	for i := range lines {
		at += int64(w.between(time.Microsecond, 30*time.Millisecond))
		l := &retriedLine{request: q, name: fmt.Sprint("retried-", q.name, "-", i), time: at, colour: pick(w, colours), owedSince: never}
		q.body = fmt.Appendf(q.body, `{"time":%d,"message":"%s %s","retried":%q,"colour":%q}`+"\n", at, l.name, secretText, q.name, l.colour)
		q.lines, w.retriedLines[l.name] = append(q.lines, l), l
	}
	w.retried = append(w.retried, q)
	return q
}

// keepRetrying starts requests, and repeats old ones, until the healing begins.
func (w *world) keepRetrying() {
	if w.healing {
		return
	}
	w.after(w.between(0, 4*w.plan.writeGap), w.keepRetrying)
	if len(w.retried) > 0 && w.oneIn(3) {
		w.tryAnywhere(pick(w, w.retried))
		return
	}
	q := w.newRetried()
	w.tryAnywhere(q)
	w.after(w.upTo(4*time.Second), func() {
		if !q.tries[0].saved {
			w.tryAnywhere(q)
		}
	})
}

// tryAnywhere sends a request to any gateway. Some senders wait for their last try to end.
func (w *world) tryAnywhere(q *retried) {
	if !w.healing && (w.plan.overlaps || !q.isRunning()) {
		w.try(q, pick(w, w.gateways))
	}
}

func (q *retried) isRunning() bool {
	return slices.ContainsFunc(q.tries, func(t *try) bool { return t.ended == never })
}

func (q *retried) httpRequest(ctx context.Context) *http.Request {
	roles, target := []string{settings.AdminRole}, "/api/v1/ingest"
	if q.byRole {
		roles = []string{shipperRole}
	}
	if q.text != "" && !q.inHeader {
		target += "?" + url.Values{"dataset": {q.text}}.Encode()
	}
	request := httptest.NewRequestWithContext(context.WithValue(ctx, rolesKey{}, roles), http.MethodPost, target, bytes.NewReader(q.body))
	if q.text != "" && q.inHeader {
		request.Header.Set("X-Scope-OrgID", q.text)
	}
	if q.keyed {
		request.Header.Set("Idempotency-Key", q.name)
	}
	return request
}

// try hands a request to a gateway's real handler.
func (w *world) try(q *retried, g *gateway) {
	r := g.run
	t := &try{gateway: r, began: w.now, ended: w.now, firstPolicy: w.policyIn(r.layout)}
	t.lastPolicy = t.firstPolicy
	w.tookIf(q.isRunning(), triesOverlap)
	q.tries = append(q.tries, t)
	if !g.running() {
		return
	}
	if t.ended = never; r.layout != nil {
		t.deletes = r.layout.DeleteCount()
	}
	w.tracef("%s: try %d of retried request %s, keyed %t, %+v, by policy %d", g.name, len(q.tries), q.name, q.keyed, q.naming, t.firstPolicy)
	w.triesBegun++
	reply, order := httptest.NewRecorder(), w.triesBegun
	go func() {
		r.intake.service.ServeHTTP(reply, q.httpRequest(r.ctx))
		w.postTied(g.index, order, func() {
			t.ended, t.lastPolicy = w.now, w.policyIn(r.layout)
			if !r.dead {
				w.judgeReply(q, t, reply)
			}
		})
	}()
	synctest.Wait()
}

// policiesOf returns those by which a try can have gone so far.
func (w *world) policiesOf(t *try) []policy {
	if t.ended == never {
		return w.policies[t.firstPolicy : w.policyIn(t.gateway.layout)+1]
	}
	return w.policies[t.firstPolicy : t.lastPolicy+1]
}

func (w *world) judgeReply(q *retried, t *try, reply *httptest.ResponseRecorder) {
	w.tracef("%s: retried request %s: %d %s", t.gateway.site.name, q.name, reply.Code, bytes.TrimSpace(reply.Body.Bytes()))
	w.mix(uint64(reply.Code))
	_, mayWrite := w.latestPolicy().destination(q.naming)
	var accepted api.Accepted
	switch {
	case reply.Code == http.StatusServiceUnavailable && (!mayWrite || !w.healing || !w.mustServe(t.began)):
		w.took(retryRefused)
	case reply.Code != http.StatusOK || json.Unmarshal(reply.Body.Bytes(), &accepted) != nil:
		w.failf("availability: retried request %s got %d: %s", q.name, reply.Code, reply.Body)
	case accepted.Accepted+accepted.Dropped != len(q.lines):
		w.failf("receipts: request %s has %d lines, and its reply says %+v", q.name, len(q.lines), accepted)
	default:
		t.saved = true
		w.noteSaved(q, t, accepted.Accepted)
	}
}

// noteSaved makes searches owe each line that the gateway's rules did not drop.
func (w *world) noteSaved(q *retried, t *try, accepted int) {
	policies, written := w.policiesOf(t), 0
	for _, l := range q.lines {
		if len(l.copies) > 0 {
			written++
			w.tookIf(w.isRemoved(l.first.dataset), retryAfterRemoval)
			w.tookIf(l.listedBy != nil && q.keyed, retryAfterDelete)
			w.tookIf(line.DatasetNamed(policies[0].fate(l)) != l.first.dataset, retryKeepsDataset)
		}
		if slices.ContainsFunc(policies, func(p policy) bool { return p.fate(l) == dropped }) {
			continue
		}
		if !q.keyed && (t.deletes > l.sparedBy || t.firstPolicy > l.savedBy) {
			l.sparedBy, l.savedBy, l.owedSince = max(l.sparedBy, t.deletes), max(l.savedBy, t.firstPolicy), w.now
		}
		l.owedSince = min(l.owedSince, w.now)
	}
	if accepted > written {
		w.failf("receipts: %d lines of request %s were accepted, and only %d have reached any node", accepted, q.name, written)
	}
}

// checkRetries requires a healed cluster to take every request once more, and to hold each line once, before and after.
func (w *world) checkRetries() {
	search := func() {
		g := pick(w, w.gateways)
		w.askForRetried(g)
		w.runUntil(healthyWithin, func() bool { return g.run.searching == 0 })
	}
	idle := func() bool { return !slices.ContainsFunc(w.retried, (*retried).isRunning) }
	if !w.runUntil(healthyWithin, idle) {
		w.failf("promise 5: a try has no outcome")
	}
	search()
	for _, q := range w.retried {
		if _, mayWrite := w.latestPolicy().destination(q.naming); mayWrite {
			w.after(w.upTo(100*time.Millisecond), func() { w.try(q, pick(w, w.gateways)) })
		}
	}
	w.run(100 * time.Millisecond)
	w.runUntil(healthyWithin, idle)
	search()
}
