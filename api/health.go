package api

import (
	"net/http"
	"strings"
	"time"
)

// These headers let a client with several gateways leave one that is slow.
const (
	// DelayHeader, on a gateway's reply from /healthz, is how long its slower round trips to the nodes have lately taken, such as "2.5ms".
	DelayHeader = "Shardlight-Delay"
	// SlowHeader is on every reply of a gateway that is far slower than the others. Such a gateway may refuse reads as busy.
	SlowHeader = "Shardlight-Slow"
	// LastResortHeader, on a read, says that the client has no other gateway to try. A slow gateway then serves it.
	LastResortHeader = "Shardlight-Last-Resort"
)

// ClusterHeader, on every reply of a gateway that has joined a cluster, is that cluster's ID.
// A request that has it gets 421 from a gateway of another cluster.
const ClusterHeader = "Shardlight-Cluster"

// GatewaysHeader, in a request, lists addresses as host:port. The reply repeats the addresses that are of the cluster's own gateways.
const GatewaysHeader = "Shardlight-Gateways"

// GatewayAddresses reads GatewaysHeader, whose values a proxy may have joined with commas.
func GatewayAddresses(h http.Header) []string {
	return strings.Fields(strings.ReplaceAll(strings.Join(h.Values(GatewaysHeader), " "), ",", " "))
}

// GatewayDelay reads the headers of a reply from /healthz. A gateway that is known to be slow counts as taking a minute.
func GatewayDelay(h http.Header) time.Duration {
	if h.Get(SlowHeader) != "" {
		return time.Minute
	}
	delay, _ := time.ParseDuration(h.Get(DelayHeader)) // 0 if a proxy has answered in its place
	return min(max(delay, 0), time.Minute)
}
