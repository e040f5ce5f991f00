package gateway

import (
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// forOwnCluster names the gateway's cluster in each reply, and refuses a request that is meant for another.
func forOwnCluster(current func() *shardmap.Map, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := current(); m != nil {
			w.Header().Set(api.ClusterHeader, m.Cluster)
			if meant := r.Header.Get(api.ClusterHeader); meant != "" && meant != m.Cluster {
				guard.Refuse(w, r, &guard.Refusal{Status: http.StatusMisdirectedRequest, Text: "this gateway is of another cluster"})
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
