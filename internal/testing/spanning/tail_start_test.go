package spanning

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestATailHasTheLinesThatARemoteSavedWhileItWasSlowToBegin(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{InMemory: true, Shards: 1}
	eu, us := clustertest.Start(t, options), clustertest.Start(t, options)
	way, asked, saved := newLink(t, us.URL()), make(chan struct{}), make(chan struct{})
	var first sync.Once
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == msg.SourceTailPath {
			first.Do(func() { close(asked); <-saved })
		}
		way.Config.Handler.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { slow.CloseClientConnections(); slow.Close() })
	eu.Apply(fmt.Sprintf("clusters: {self: eu, remotes: {us: {urls: ['%s']}}}", slow.URL))
	go func() {
		defer close(saved)
		<-asked
		time.Sleep(1200 * time.Millisecond) // longer than a shard may take to begin
		save(us, "default", "kept first")
	}()

	r := &reader{t: t, urls: []string{eu.URL()}, form: with(nil, "q", "kept", "cluster", "*"), seen: map[string]int{}}
	r.until("the tail to begin", func() bool { return r.cursor != "" })
	<-saved
	save(us, "default", "kept second")
	r.until("the second line", func() bool { return r.seen["us kept second"] > 0 })
	if r.seen["us kept first"] != 1 {
		t.Errorf("the tail has %v", r.seen)
	}
}
