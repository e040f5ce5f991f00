package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAFailedFlushSaysWhenToRetry(t *testing.T) {
	w := httptest.NewRecorder()
	serveFlush(archive.Gateway{}, func() *shardmap.Map { return nil })(w, httptest.NewRequest(http.MethodPost, "/", nil))
	if w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" {
		t.Errorf("got %d with %v", w.Code, w.Header())
	}
}
