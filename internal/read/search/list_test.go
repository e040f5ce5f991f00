package search

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// givenUp runs an endpoint that replies as a count does, and requires every shard to be missing.
func (r *rig) givenUp(timeout string, serve func(c *Call, reply *api.Count) error) (got api.Count) {
	r.t.Helper()
	w := httptest.NewRecorder()
	r.service.Endpoint("count", func(c *Call) error {
		return serve(c, &api.Count{Buckets: []api.Bucket{}})
	}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/search?timeout="+timeout, nil))
	if err := json.Unmarshal(w.Body.Bytes(), &got); err != nil {
		r.t.Fatalf("%.200q: %v", w.Body, err)
	}
	r.checkSummary(&got.Summary)
	if len(got.Summary.Answered) > 0 || got.Summary.Missing[0].Reason != sum.ReasonOverdue {
		r.t.Fatalf("%+v", got.Summary)
	}
	return got
}

func TestAnEndlessListIsCutByTheDeadline(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		began := time.Now()
		got := r.givenUp("50ms", func(c *Call, reply *api.Count) error {
			if err := c.Admit(outputBytes, false); err != nil {
				return err
			}
			return FinishList(c, reply, &reply.Summary, func(yield func(api.Bucket) bool) {
				for i := int64(1); yield(api.Bucket{Count: i}); i++ {
					if i%100 == 0 {
						time.Sleep(10 * time.Microsecond)
					}
				}
			}, func(line.ShardID) string { return "" })
		})
		if n := len(got.Buckets); n == 0 || got.Buckets[n-1].Count != int64(n) {
			t.Errorf("the %d buckets that were sent are not whole", n)
		}
		if took := time.Since(began); took < 45*time.Millisecond || took > 50*time.Millisecond {
			t.Errorf("it was cut after %v", took)
		}
	})
}

func TestWorkIsOverdueAtTheDeadlineOrOnceTheClientLeaves(t *testing.T) {
	gone, leave := context.WithCancel(t.Context())
	leave()
	inTime, late, left := &Call{ctx: t.Context()}, &Call{ctx: t.Context()}, &Call{ctx: gone}
	inTime.Budget.Timeout, late.Budget.Arrival, left.Budget.Timeout = 100*MaxTimeout, -MaxTimeout, 100*MaxTimeout
	for c, want := range map[*Call]bool{inTime: false, late: true, left: true} {
		if host := (sumHost{c}); host.Overdue(sum.LookAfterWork-1) || host.Overdue(1) != want || host.Overdue(0) != want {
			t.Errorf("with the budget %+v and the context %v, want %v", c.Budget, c.ctx.Err(), want)
		}
	}
}

func TestACountThatIsGivenUpIsEmpty(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.saveValues(0, []string{"a", "b"})
	got := r.givenUp("1m", func(c *Call, reply *api.Count) error {
		c.gaveUp = true
		counted, err := c.Count(msg.Count{Plan: syntax.MustEncode("*"), From: at(0), To: at(1e9), By: "v"}, sum.MaxValues)
		if err != nil {
			return err
		}
		reply.Total = counted.Total
		return FinishList(c, reply, &reply.Summary, counted.Buckets(), counted.Missing)
	})
	if got.Total != 0 || len(got.Buckets) != 0 {
		t.Errorf("%+v", got)
	}
}
