package signin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAProvidersNewAddressIsFound(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := asked.Add(1); n <= 2 {
			fmt.Fprintf(w, `{"issuer":"http://%s","authorization_endpoint":"http://%[1]s/v%d"}`, r.Host, n)
		}
	}))
	defer server.Close()
	p := &provider{config: Config{Issuer: server.URL}, client: server.Client()}
	for _, want := range []string{"/v1?", "/v2?", "/v2?"} {
		if got, err := p.address(attempt{}); !strings.Contains(got, want) {
			t.Fatalf("got %q, %v, want %s", got, err, want)
		}
		p.discovered.Load().at = time.Now().Add(-discoveryLife)
	}
}
