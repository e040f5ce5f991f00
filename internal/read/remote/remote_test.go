package remote

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// patience only ends a test that has hung.
const patience = time.Minute

var everything = settings.Access{All: true}

// answering is a gateway of the cluster with some ID. asked, unless nil, sees each round.
func answering(id string, asked func(*http.Request, *msg.SourceRequest)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			ServeProbe(func() *shardmap.Map { return &shardmap.Map{Cluster: id, Shards: make([]shardmap.Shard, 4)} }).ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		request, err := msg.DecodeSourceRequest(body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		if asked != nil {
			asked(r, request)
		}
		_, _ = w.Write((&msg.SourceReply{ClusterID: id, Shards: 4, Reply: new(msg.Lines)}).Encode())
	}
}

func failing(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }
}

func frozen(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice that the client has gone
	<-r.Context().Done()
}

// urls starts a server for each handler, and spells a remote that has them all.
func urls(t *testing.T, handlers ...http.HandlerFunc) string {
	var list []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		list = append(list, server.URL)
	}
	return "{urls: ['" + strings.Join(list, "', '") + "']}"
}

// rig is a gateway of the cluster eu, whose ID is "own".
type rig struct {
	*Set
	t     *testing.T
	known settings.Set
}

func newRig(t *testing.T, dir, remotes string) *rig {
	r := &rig{t: t}
	file, err := settings.ParseFile("clusters: {self: eu, remotes: {" + remotes + "}}")
	if err == nil {
		r.known, err = file.Apply(settings.Set{}, 1)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Set = New(Config{Dir: dir, Current: func() (string, settings.Set) { return "own", r.known }})
	t.Cleanup(func() { r.keepOnly(settings.Clusters{}) })
	return r
}

// probeAll is one turn of Run.
func (r *rig) probeAll() []api.RemoteStatus {
	var probing sync.WaitGroup
	r.startProbes(r.t.Context(), &probing)
	probing.Wait()
	return r.Status()
}

func (r *rig) choose(names string) []*Remote {
	choice, err := r.Choose(r.known, []string{names}, everything, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return choice.Remotes
}

func startAsking(ctx context.Context, r *Remote, budget time.Duration) <-chan error {
	ended := make(chan error, 1)
	r.Ask(ctx, &msg.SourceRequest{Budget: budget, Request: new(msg.Scan)}, func(_ *msg.SourceReply, err error) { ended <- err })
	return ended
}

func (r *rig) ask() error { return <-startAsking(r.t.Context(), r.choose("us")[0], patience) }

func says(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, and not %q", err, words)
	}
}

func TestARoundCarriesOnlyWhatTheCallerMayRead(t *testing.T) {
	asked := make(chan string, 1)
	r := newRig(t, "", "us: "+urls(t, answering("a", func(_ *http.Request, m *msg.SourceRequest) {
		asked <- fmt.Sprint(m.Name, m.Datasets.Names(), m.AllDatasets, m.NamesDatasets, m.Budget < patience)
	})))
	role := settings.Access{Read: []string{"audit", "default", "pay"}, Remotes: map[string][]string{"us": {"default", "pay"}}}
	for _, c := range []struct {
		access settings.Access
		named  []string
		want   string
	}{
		{everything, nil, "us[] true false true"}, {everything, []string{"audit"}, "us[audit] false true true"},
		{role, nil, "us[default pay] false false true"}, {role, []string{"pay"}, "us[pay] false true true"},
	} {
		choice, err := r.Choose(r.known, []string{"*"}, c.access, c.named)
		if err != nil || <-startAsking(t.Context(), choice.Remotes[0], patience) != nil {
			t.Fatal(c, err)
		}
		if got := <-asked; got != c.want {
			t.Errorf("%+v asked %s", c, got)
		}
	}
	if _, err := r.Choose(r.known, []string{"*"}, role, []string{"audit"}); !errors.Is(err, ErrForbidden) {
		t.Errorf("a dataset of this cluster alone gives %v", err)
	}
}

func TestARoundPassesOverGatewaysThatDoNotAnswer(t *testing.T) {
	broken := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	for name, bad := range map[string]http.HandlerFunc{
		"frozen": frozen, "broken": broken, "busy": failing(429, "{}"), "starting": failing(503, "{}"), "older": failing(404, "{}"), "stranger": failing(200, "<html>"),
	} {
		var tries atomic.Int64
		counted := func(w http.ResponseWriter, r *http.Request) {
			tries.Add(1)
			bad(w, r)
		}
		r := newRig(t, "", "us: "+urls(t, counted, answering("a", nil)))
		if err := cmp.Or(r.ask(), r.ask(), r.ask()); err != nil || tries.Load() == 0 {
			t.Errorf("%s: %v, after %d tries of it", name, err, tries.Load())
		}
		if first := r.choose("us")[0].link.order()[0]; first.clusterID != "a" {
			t.Errorf("%s is still tried first", name)
		}
	}
}

func TestAFailureIsGivenInWordsWithNoAddress(t *testing.T) {
	elsewhere := httptest.NewServer(answering("a", func(*http.Request, *msg.SourceRequest) { t.Error("a redirect was followed") }))
	defer elsewhere.Close()
	replying := func(reply *msg.SourceReply) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(reply.Encode()) }
	}
	for want, handler := range map[string]http.HandlerFunc{
		"is busy":            failing(429, "{}"),
		"us refused: no  [1": failing(403, `{"error":"no \u001b[1m"}`),
		"token_file":         failing(401, `{"error":"revoked"}`),
		"from 0.7.0":         failing(404, `{"error":"not served"}`),
		"HTTP 307":           http.RedirectHandler(elsewhere.URL+msg.SourcePath, http.StatusTemporaryRedirect).ServeHTTP,
		"more than it may": func(w http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<16))
			}
		},
		"larger than it may be": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "zstd")
			_, _ = w.Write(zstd.EncodeTo(nil, make([]byte, 2*msg.MaxSourceBytes)))
		},
		"not that of a Shardlight": replying(&msg.SourceReply{ClusterID: "a", Shards: 1 << 30, Reply: new(msg.Lines)}),
		"leads back":               answering("own", nil),
	} {
		r := newRig(t, "", "us: "+urls(t, handler))
		us := r.choose("us")[0]
		err := <-startAsking(t.Context(), us, patience)
		says(t, err, want)
		if strings.Contains(fmt.Sprint(err), "127.0.0.1") || us.link.readingBytes.Load() != 0 {
			t.Errorf("%v, with %d bytes still counted", err, us.link.readingBytes.Load())
		}
	}
}

func TestASilentRemoteTakesNoMoreThanItsShare(t *testing.T) {
	r := newRig(t, "", "us: "+urls(t, frozen))
	us := r.choose("us")[0]
	says(t, <-startAsking(t.Context(), us, 20*time.Millisecond), "did not answer in time")

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 2*maxOpenRequests)
	for range cap(ended) {
		us.Ask(ctx, &msg.SourceRequest{Budget: time.Hour, Request: new(msg.Scan)}, func(_ *msg.SourceReply, err error) { ended <- err })
	}
	for range maxOpenRequests {
		if err := <-ended; !errors.Is(err, ErrBusy) {
			t.Error(err)
		}
	}
	cancel()
	for range maxOpenRequests {
		says(t, <-ended, "did not answer")
	}
}

func TestARoundDoesNotWaitLongForARemoteThatAnswersNoProbe(t *testing.T) {
	var cut atomic.Bool
	r := newRig(t, "", "us: "+urls(t, func(w http.ResponseWriter, request *http.Request) {
		switch {
		case !cut.Load():
			answering("a", nil)(w, request)
		case request.Method == http.MethodGet:
			failing(502, "")(w, request)
		default:
			frozen(w, request)
		}
	}))
	cut.Store(true)
	if status := r.probeAll()[0]; status.Reachable || status.Error == "" {
		t.Errorf("the status is %+v", status)
	}
	says(t, <-startAsking(t.Context(), r.choose("us")[0], time.Hour), "HTTP 502")
	cut.Store(false)
	if status := r.probeAll()[0]; !status.Reachable || status.Shards != 4 || r.ask() != nil {
		t.Errorf("after the cut, the status is %+v", status)
	}
}

func TestOneClusterHasOneName(t *testing.T) {
	for want, remotes := range map[string]string{
		"are one cluster": "ap: " + urls(t, answering("a", nil)) + ", us: " + urls(t, answering("a", nil)),
		"two different":   "us: " + urls(t, answering("a", nil), answering("b", nil)),
		"leads back":      "us: " + urls(t, answering("own", nil)),
	} {
		r := newRig(t, "", remotes)
		status := r.probeAll()
		_, err := r.Choose(r.known, []string{"*"}, everything, nil)
		says(t, err, want)
		if us := status[len(status)-1]; us.Reachable || !strings.Contains(us.Error, want) {
			t.Errorf("the status is %+v", us)
		}
	}
	// Before any probe, the replies show it.
	both := newRig(t, "", "ap: "+urls(t, answering("a", nil))+", us: "+urls(t, answering("a", nil))).choose("*")
	if err := <-startAsking(t.Context(), both[0], patience); err != nil {
		t.Error(err)
	}
	says(t, <-startAsking(t.Context(), both[1], patience), "are one cluster")
}

func TestTheFilesAreReadAgain(t *testing.T) {
	shown := make(chan string, 1)
	server := httptest.NewUnstartedServer(answering("a", func(r *http.Request, _ *msg.SourceRequest) { shown <- r.Proto + " " + r.Header.Get("Authorization") }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	dir, remotes := t.TempDir(), "us: {urls: ['"+server.URL+"'], token_file: us.token, ca_file: us.pem}"
	says(t, newRig(t, "", remotes).ask(), "needs --remotes-dir")

	r := newRig(t, dir, remotes)
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		r.probeAll()
	}
	says(t, r.ask(), "us.token in the gateway's --remotes-dir cannot be read: no such file")
	write("us.token", "two tokens")
	write("us.pem", "")
	says(t, r.ask(), "must have one token")
	write("us.token", "first\n")
	says(t, r.ask(), "has no certificate")
	write("us.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	for _, token := range []string{"first", "second"} {
		write("us.token", token)
		if err := r.ask(); err != nil {
			t.Fatal(err)
		}
		if got := <-shown; got != "HTTP/2.0 Bearer "+token {
			t.Errorf("the remote was shown %q", got)
		}
	}
}
