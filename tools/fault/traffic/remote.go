package traffic

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// Span sends half of the new batches to another cluster's gateways, which take the same token, and has most new questions ask it too.
func (t *Traffic) Span(urls []string) { t.remoteURLs.Store(&urls) }

func (t *Traffic) spans() bool { return t.remoteURLs.Load() != nil }

// clusters draws those of a question.
func (t *Traffic) clusters(r *rand.Rand) string {
	if !t.spans() {
		return ""
	}
	return []string{"", history.RemoteCluster, history.BothClusters, history.BothClusters, history.BothClusters}[r.IntN(5)]
}

// gatewayFor returns the gateway of that number in the batch's cluster, and its number in the record.
func (t *Traffic) gatewayFor(b *history.Batch, gateway int) (url string, recorded int) {
	if !b.Remote {
		return t.gateways.urls[gateway], gateway
	}
	urls := *t.remoteURLs.Load()
	return urls[gateway%len(urls)], history.RemoteGateways + gateway%len(urls)
}

// clustersOf returns those that a question must ask, to find a batch.
func clustersOf(b *history.Batch) string {
	if b.Remote {
		return history.BothClusters
	}
	return ""
}

// ReachesRemote reports whether every gateway gives a complete count of both clusters. The requests are no part of the record.
func (t *Traffic) ReachesRemote() bool {
	q := history.Question{Filter: history.Filter{Clusters: history.BothClusters}, Count: true, Ago: time.Second, Timeout: usualTimeout}
	for _, url := range t.gateways.urls {
		var reply api.Count
		t.exchange(request{url: url + q.Path(&t.Header), patience: readPatience, read: func(_ int, body io.Reader) error {
			return json.NewDecoder(body).Decode(&reply)
		}})
		if reply.Summary.Status != api.Complete {
			return false
		}
	}
	return true
}
