package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

const completeSummary = `{"summary":{"status":"complete","lines":1,"answered":[0],"missing":[],"stats":{}}}` + "\n"

func lineJSON(id string) string {
	return fmt.Sprintf(`{"id":%q,"shard":0,"time":"2027-01-05T10:00:00Z","message":"m","fields":{}}`+"\n", id)
}

// gateway is a scripted server that counts the API requests it gets.
type gateway struct {
	url      string
	requests atomic.Int32
}

func newGateway(t *testing.T, handle http.HandlerFunc) *gateway {
	g := &gateway{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/api/") {
			g.requests.Add(1)
		}
		handle(w, r)
	}))
	t.Cleanup(server.Close)
	g.url = server.URL
	return g
}

func reply(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// silence is a paused process: it takes connections and says nothing.
func silence(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

// crash dies in the middle of a reply.
func crash(after string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, after)
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
}

// deadURL has no listener: port 0 never can.
const deadURL = "http://127.0.0.1:0"

func newClient(t *testing.T, urls ...string) *client.Client {
	c, err := client.New(client.Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestSearchMovesOnAndStays(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"silent":      silence,
		"crashes":     crash(`{"id":"half a li`),
		"unavailable": reply(http.StatusServiceUnavailable, `{"error":"no shard map yet"}`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bad, good := newGateway(t, handle), newGateway(t, reply(http.StatusOK, lineJSON("a")+completeSummary))
			c := newClient(t, deadURL, bad.url, good.url)
			for range 2 {
				lines, summary, err := c.SearchAll(t.Context(), client.SearchRequest{Timeout: time.Hour})
				if err != nil || len(lines) != 1 || summary.Status != api.Complete {
					t.Fatalf("got %v, %v, %v", lines, summary, err)
				}
			}
			if n := bad.requests.Load(); n != 1 {
				t.Errorf("the bad gateway got %d requests, want 1", n)
			}
		})
	}
}

func TestSlowGatewayIsNotAbandoned(t *testing.T) {
	t.Parallel()
	probed := make(chan struct{}, 100)
	slow := newGateway(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			probed <- struct{}{}
			return
		}
		<-probed
		<-probed
		fmt.Fprint(w, completeSummary)
	})
	spare := newGateway(t, reply(http.StatusOK, completeSummary))
	if _, _, err := newClient(t, slow.url, spare.url).SearchAll(t.Context(), client.SearchRequest{Timeout: time.Minute}); err != nil {
		t.Fatal(err)
	}
	if spare.requests.Load() != 0 {
		t.Error("a gateway that answered its probes was abandoned")
	}
}

func TestStreamWithoutSummaryIsAnError(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"clean end":   reply(http.StatusOK, lineJSON("a")),
		"cut line":    crash(lineJSON("a") + `{"id":"b","sha`),
		"cut summary": crash(lineJSON("a") + completeSummary[:30]),
	} {
		spare := newGateway(t, reply(http.StatusOK, lineJSON("a")+completeSummary))
		lines, summary, err := newClient(t, newGateway(t, handle).url, spare.url).SearchAll(t.Context(), client.SearchRequest{})
		if !errors.Is(err, client.ErrNoSummary) || summary != nil || len(lines) != 1 {
			t.Errorf("%s: got %v, %v, %v", name, lines, summary, err)
		}
	}
}

func TestExportEndsWhenItsGatewayFreezes(t *testing.T) {
	frozen := newGateway(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			fmt.Fprint(w, lineJSON("a"))
			w.(http.Flusher).Flush()
		}
		silence(w, r)
	})
	c := newClient(t, frozen.url)
	c.SetLastProbeTimeout(2 * time.Second)
	if lines, _, err := c.SearchAll(t.Context(), client.SearchRequest{Timeout: time.Hour}); len(lines) != 1 || !errors.Is(err, client.ErrNoSummary) {
		t.Errorf("got %v, %v", lines, err)
	}
}

func TestBusyIsAVerdictAndNotRetried(t *testing.T) {
	busy := newGateway(t, reply(http.StatusTooManyRequests, `{"summary":{"status":"busy","answered":[],"missing":[{"shard":0,"reason":"busy"}]}}`))
	spare := newGateway(t, reply(http.StatusOK, completeSummary))
	c := newClient(t, busy.url, spare.url)
	if lines, summary, err := c.SearchAll(t.Context(), client.SearchRequest{}); err != nil || len(lines) != 0 || summary.Status != api.Busy {
		t.Errorf("search: got %v, %v, %v", lines, summary, err)
	}
	if count, err := c.Count(t.Context(), client.CountRequest{}); err != nil || count.Summary.Status != api.Busy {
		t.Errorf("count: got %v, %v", count, err)
	}
	_, err := c.Ingest(t.Context(), client.IngestRequest{Key: "k"})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || !refusal.Temporary() || refusal.RetryAfter != 2*time.Second {
		t.Errorf("ingest: got %#v", err)
	}
	if spare.requests.Load() != 0 {
		t.Error("an overloaded cluster was asked again at once")
	}
}

func TestIngestIsRepeatedOnlyWhenSafe(t *testing.T) {
	for _, tc := range []struct {
		name, key string
		first     func() string
		repeated  bool
	}{
		{"keyed, reply lost", "k", func() string { return newGateway(t, crash("")).url }, true},
		{"no key, reply lost", "", func() string { return newGateway(t, crash("")).url }, false},
		{"no key, never sent", "", func() string { return deadURL }, true},
	} {
		second := newGateway(t, reply(http.StatusOK, `{"accepted":1}`))
		c := newClient(t, tc.first(), second.url)
		request := client.IngestRequest{Body: []byte("{}\n"), Key: tc.key}
		if _, err := c.Ingest(t.Context(), request); (err == nil) != tc.repeated || (second.requests.Load() == 1) != tc.repeated {
			t.Errorf("%s: error %v, and %d requests to the second gateway", tc.name, err, second.requests.Load())
		}
		if n, err := c.Ingest(t.Context(), request); n != 1 || err != nil {
			t.Errorf("%s: the next request got %d, %v", tc.name, n, err)
		}
	}
}

func TestAnotherServerIsNotTakenForAGateway(t *testing.T) {
	for _, body := range []string{"<html>\n", "{}\n", ""} {
		c := newClient(t, newGateway(t, reply(http.StatusOK, body)).url)
		_, ingestErr := c.Ingest(t.Context(), client.IngestRequest{})
		_, countErr := c.Count(t.Context(), client.CountRequest{})
		_, _, searchErr := c.SearchAll(t.Context(), client.SearchRequest{})
		if ingestErr == nil || countErr == nil || searchErr == nil {
			t.Errorf("%q: got %v, %v, %v", body, ingestErr, countErr, searchErr)
		}
	}
}

func TestPlainRequestToATLSGatewaySaysToUseHTTPS(t *testing.T) {
	server := httptest.NewTLSServer(reply(http.StatusOK, ""))
	defer server.Close()
	_, err := newClient(t, "http://"+server.Listener.Addr().String()).Count(t.Context(), client.CountRequest{})
	if err == nil || !strings.HasSuffix(err.Error(), "use "+server.URL) {
		t.Errorf("got %v", err)
	}
}

func TestNewRefusesBadConfig(t *testing.T) {
	for want, config := range map[string]client.Config{
		"not a gateway's URL":   {URLs: []string{"localhost:7480"}},
		"unencrypted":           {URLs: []string{"http://logs.invalid"}, Token: "secret"},
		"not a name":            {URLs: []string{"https://me:secret@logs.invalid"}},
		"certificate authority": {CAFile: t.TempDir()},
	} {
		if _, err := client.New(config); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
