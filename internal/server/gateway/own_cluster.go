package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// forOwnCluster names the gateway's cluster in each reply, and refuses a request that is meant for another.
func forOwnCluster(current func() *shardmap.Map, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := current(); m != nil {
			w.Header().Set(api.ClusterHeader, m.Cluster)
			vouchForGateways(w, r, m)
			if meant := r.Header.Get(api.ClusterHeader); meant != "" && meant != m.Cluster {
				guard.Refuse(w, r, &guard.Refusal{Status: http.StatusMisdirectedRequest, Text: "this gateway is of another cluster"})
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// vouchForGateways tells a client which of its addresses are of this cluster's gateways, so that it need not wait for a frozen one.
// The caller may have no token, so the reply has no address that the request lacks.
func vouchForGateways(w http.ResponseWriter, r *http.Request, m *shardmap.Map) {
	if r.Header.Get(api.GatewaysHeader) == "" {
		return
	}
	asked := api.GatewayAddresses(r.Header)
	for _, gateway := range m.Gateways {
		if _, address, _ := strings.Cut(gateway.Address, "://"); !gateway.Gone && slices.Contains(asked, address) {
			w.Header().Add(api.GatewaysHeader, address)
		}
	}
}
