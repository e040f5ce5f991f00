package intake_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestDiscoveryListsTheAddressThatTheClientUsedOrRefuses(t *testing.T) {
	g := newGateway(t)
	f := func(want string, ownPort, minor int, host string, headers ...string) {
		t.Helper()
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{Port: ownPort})
		for _, path := range []string{"/_nodes", "/_nodes/http", "/_nodes/_all/http"} {
			r, w := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil), httptest.NewRecorder()
			r.Host, r.ProtoMinor = host, minor
			for pair := range slices.Chunk(headers, 2) {
				r.Header.Set(pair[0], pair[1])
			}
			g.service.ServeHTTP(w, r)
			if refused := w.Code == http.StatusNotFound; refused != (want == "") || !refused && !strings.Contains(w.Body.String(), `"publish_address":"`+want+`"`) {
				t.Errorf("%s: got %d %s, want %q", path, w.Code, w.Body, want)
			}
		}
	}
	const forwardedFor, forwardedHost, forwardedPort = "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Port"
	f("gw1:7480", 7480, 1, "gw1:7480")
	f("[::1]:7480", 7480, 1, "[::1]:7480")
	f("gw1:443", 443, 1, "gw1")
	f("logs:9200", 7480, 1, "logs:9200")
	f("logs:9200", 7480, 1, "logs:9200", forwardedFor, "192.0.2.7")
	f("logs:443", 7480, 1, "logs", forwardedPort, "443")
	f("logs:7480", 7480, 1, "logs:7480", forwardedPort, "7480")
	f("logs:9200", 7480, 0, "gw1:7480", forwardedHost, "logs:9200, inner:80")
	f("logs:443", 7480, 0, "gateways", forwardedHost, "logs", forwardedPort, "443")

	f("", 7480, 0, "gw1:7480")
	f("", 7480, 1, "gw1:7480", forwardedFor, "192.0.2.7")
	f("", 7480, 1, "gateways")
	f("", 7480, 1, "logs", "X-Forwarded-Proto", "https")
}
