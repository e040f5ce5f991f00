package agent

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestControlsRefusalSaysWhenToRetry(t *testing.T) {
	for status, want := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusConflict: false} {
		w := httptest.NewRecorder()
		relay(w, &msg.AdminReply{Status: status, Body: []byte("{}")})
		if got := w.Header().Get("Retry-After"); w.Code != status || (got != "") != want {
			t.Errorf("%d became %d, with Retry-After %q", status, w.Code, got)
		}
	}
}
