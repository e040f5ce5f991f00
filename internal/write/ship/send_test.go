package ship

import (
	"crypto/rand"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/short"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// limitBodies refuses as nginx does. It also refuses for good once it has let some requests pass.
func (r *rig) limitBodies(bytes int64, requests int32) {
	var passed atomic.Int32
	r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.ContentLength > bytes:
			http.Error(w, "<html>413 Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
		case passed.Add(1) > requests:
			http.Error(w, "stop", http.StatusBadRequest)
		default:
			return false
		}
		return true
	}))
}

func noise(bytes int) (text string) {
	for len(text) < bytes {
		text += rand.Text()
	}
	return text
}

func (r *rig) logNoise(lines int) {
	messages := make([]string, lines)
	for i := range messages {
		messages[i] = noise(1000)
	}
	r.log("app.log", messages...)
}

func TestASplitRequestIsStoredOnceWhateverTheLimitBecomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNoise(1800) // one request
	for _, limit := range []int64{1 << 20, 64 << 10, 300 << 10, 32 << 10} {
		r.limitBodies(limit, 1)
		if _, err := Run(t.Context(), r.config); err == nil {
			t.Fatal("the run was not cut short")
		}
	}
	r.proxy.Store(nil)
	r.ship()
	r.check()
	if left, _ := filepath.Glob(filepath.Join(r.config.StateDir, "*.request*")); len(left) > 0 {
		t.Errorf("left behind: %q", left)
	}
}

func TestARequestStoredBeforeTheLimitIsNotRepeated(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNoise(1200) // too much for Snappy, but not for zstd
	r.store.SetFault(func() (bool, error) {
		r.limitBodies(1<<20, 100)
		return true, ingest.ErrUnavailable
	})
	stop := r.follow()
	r.await()
	r.store.SetFault(nil)
	stop()
	r.ship()
	r.check()
}

func TestALineTooLargeForTheProxyWaitsAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "before", noise(20_000), "after")
	r.limitBodies(4096, 100)
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("client_max_body_size") || !slices.Equal(r.store.Messages(), []string{"before", "after"}) {
		t.Fatalf("%v, having stored %.9q", err, r.store.Messages())
	}
	r.proxy.Store(nil)
	r.ship()
	if got := r.store.Messages(); len(got) != 3 || !slices.Contains(got, r.written[1]) {
		t.Errorf("stored %.9q", got)
	}
}

func TestARotatedTokenIsReadAgain(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	var inFile, valid atomic.Value
	inFile.Store("old")
	valid.Store("old")
	r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
		refuse := request.Header.Get("Authorization") != "Bearer "+valid.Load().(string)
		if refuse {
			http.Error(w, `{"error":"the token has been revoked"}`, http.StatusUnauthorized)
		}
		return refuse
	}))
	r.config.Reconnect = func() (*client.Client, error) {
		return client.New(client.Config{URLs: []string{r.url}, Token: inFile.Load().(string)})
	}
	r.log("app.log", "first")
	stop := r.follow()
	r.await()
	valid.Store("new")
	r.log("app.log", "second")
	r.eventually("a notice", func() bool { return r.noticed("revoked") })
	inFile.Store("new")
	r.await()
	stop()
	r.check()

	inFile.Store("wrong")
	r.log("app.log", "third")
	r.config.Follow = true
	if _, err := Run(t.Context(), r.config); err == nil {
		t.Error("a token that never worked was waited for")
	}
}

func TestARequestInWhichTheGatewayFindsNoTimeIsStored(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	b := r.start().s.batch
	b.text, b.lines, b.dirty = []byte(`{"message":"untimed"}`+"\n"), 1, true
	r.must(b.commit())
	r.written = []string{"untimed"}
	r.sendOutbox()
	r.check()
}
