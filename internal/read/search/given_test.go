package search

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAGivenPlanWaitsForTheSecondClusterVersion(t *testing.T) {
	for version, want := range map[shardmap.ClusterVersion]int{shardmap.FirstClusterVersion: http.StatusServiceUnavailable, shardmap.SecondClusterVersion: http.StatusOK} {
		r := newRig(t, rigConfig{shards: 1, editMap: func(m *shardmap.Map) { m.ClusterVersion = version }})
		reply := httptest.NewRecorder()
		r.service.Endpoint("search", WithPlan(&query.Plan{Filter: query.Everything()}, Search)).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/api/v1/search?timeout=2m", nil))
		if reply.Code != want {
			t.Errorf("at version %d: got %d %s, want %d", version, reply.Code, reply.Body, want)
		}
	}
}
