package drive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

func TestJobsLeaveASickGatewayAndNameTheOneThatTookThem(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"frozen": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"judged slow": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.SlowHeader, "true")
			w.WriteHeader(http.StatusTooManyRequests)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, err := Shardlight(Access{URLs: []string{"http://sick", "http://well"}})
			if err != nil {
				t.Fatal(err)
			}
			s.client.Transport = inProcess{"sick": handle, "well": func(http.ResponseWriter, *http.Request) {}}
			moves := 0
			for range 6 {
				var a oracle.Answer
				response, err := s.get(t.Context(), overviewPath, &a)
				if err != nil || response.StatusCode != http.StatusOK || a.Gateway != "http://well" {
					t.Fatalf("%s: %s replied %v, %v", name, a.Gateway, response, err)
				}
				response.Body.Close()
				moves += a.Moves
			}
			if moves != 1 {
				t.Errorf("%s: there were %d moves", name, moves)
			}
		})
	}
}

// inProcess serves each host by a handler, with no network.
type inProcess map[string]http.HandlerFunc

func (hosts inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	hosts[r.URL.Host](reply, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return reply.Result(), nil
}
