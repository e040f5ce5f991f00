package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const partialSummary = `{"summary":{"status":"partial","answered":[0],"missing":[{"shard":1,"reason":"stalled"}]}}`

func TestContextKeepsTheDeadlineBesideAStalledShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, deadline := range []time.Time{time.Now().Add(2 * time.Second), {}} {
			began, summary := time.Now(), &api.Summary{Status: api.Partial, Answered: []int{0}, Missing: []api.Missing{{Shard: 1}}}
			found, err := askInRounds(make([]api.Line, 100), deadline, summary, func(some []api.Line, timeout time.Duration) ([][]api.Line, []*api.Summary, error) {
				time.Sleep(timeout)
				return make([][]api.Line, len(some)), []*api.Summary{{Status: api.Partial, Missing: []api.Missing{{Shard: 1}}}}, nil
			})
			if waited := time.Since(began); err != nil || len(found) != 100 || waited > 2*time.Second {
				t.Errorf("after waiting %v for the shard, got %d matches and %v", waited, len(found), err)
			}
		}
	})
}

// A hundred matches take four rounds, so the first may have a quarter of the time, the second a third, and so on.
func TestContextSharesItsTimeoutBesideAStalledShard(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"--timeout", "2s"}, nil} {
		var requests atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/api/v1/search":
				for i := range 100 {
					fmt.Fprintf(w, `{"id":"%03d","shard":0,"time":"2027-01-05T10:00:00Z","message":"match","fields":{}}`+"\n", i)
				}
			case "/api/v1/context":
				timeout, err := time.ParseDuration(r.FormValue("timeout"))
				if err != nil {
					timeout = defaultReadTimeout
				}
				if roundsLeft := 4 - (requests.Add(1)-1)/waitingContextRequests; roundsLeft < 1 || timeout*time.Duration(roundsLeft) > 2*time.Second {
					t.Errorf("%v: with %d rounds left, a request has %v", flags, roundsLeft, timeout)
				}
			}
			fmt.Fprintln(w, partialSummary)
		}))
		t.Cleanup(gateway.Close) // Run may skip the test.
		got := clustertest.Run(t, nil, append([]string{"search", "--url", gateway.URL, "--newest", "100", "-C", "3"}, flags...)...)
		gateway.Close()
		if got.Code != exitPartial || strings.Count(got.Stdout, "match") != 100 {
			t.Errorf("%v: got %+v", flags, got)
		}
	}
}

func TestAnyValueGivesAScope(t *testing.T) {
	around := contextFlags{same: []string{"host"}}
	long := strings.Repeat("é ", 20_000)
	for want, match := range map[string]api.Line{
		`"host":=$"caf\xe9"`: {Fields: map[string]string{"host": "caf\ufffd"}, Quoted: map[string]string{"host": `$"caf\xe9"`}},
		`"host":"caf"*`:      {Fields: map[string]string{"host": "caf\ufffd" + long}, Quoted: map[string]string{"host": `$"caf\xe9` + long + `"`}},
		`"host":"` + strings.Repeat("é ", 66) + `é"*`: {Fields: map[string]string{"host": long}},
	} {
		got := around.scope(&match)
		if _, err := syntax.Parse(got); err != nil || got != want {
			t.Errorf("got %.300s, %v, and want %s", got, err, want)
		}
	}
	if got := around.scope(&api.Line{Fields: map[string]string{"host": "caf\ufffd" + long}}); got != `"host":"caf"*` {
		t.Errorf("a value with no exact spelling gives %.300s", got)
	}
	if around.shares(&api.Line{Fields: map[string]string{"host": long}}, &api.Line{Fields: map[string]string{"host": long + "2"}}) {
		t.Error("a line whose value only starts alike is a neighbour")
	}
}

// freezingGateway begins a tail, and says nothing more. It calls onSearch for each search.
func freezingGateway(t *testing.T, onSearch func(*http.Request)) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm()
		switch r.URL.Path {
		case "/api/v1/tail":
			if r.FormValue("cursor") == "" {
				fmt.Fprintln(w, `{"checkpoint":{"cursor":"1"}}`)
				_ = http.NewResponseController(w).Flush()
			}
		case "/api/v1/search":
			onSearch(r)
		}
		<-r.Context().Done()
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func TestATailStoppedBeforeItsBacklogIsPartial(t *testing.T) {
	t.Parallel()
	started := make(chan *os.Process, 1)
	url := freezingGateway(t, func(*http.Request) { _ = (<-started).Signal(os.Interrupt) })
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "tail", "--url", url, "--newest", "20")
	var stderr strings.Builder
	cmd.Stderr = &stderr
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	started <- cmd.Process
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != exitPartial || !strings.Contains(stderr.String(), "before it had printed the newest lines") {
		t.Errorf("got %v and %q", err, stderr.String())
	}
}

// On a slow machine these may end in other ways, but never as complete.
func TestATailThatTimesOutUnansweredIsNotComplete(t *testing.T) {
	t.Parallel()
	url := freezingGateway(t, func(r *http.Request) {
		if timeout, err := time.ParseDuration(r.FormValue("timeout")); err != nil || timeout >= 1500*time.Millisecond {
			t.Errorf("the newest lines were asked for with a timeout of %q", r.FormValue("timeout"))
		}
	})
	for _, flags := range [][]string{{"--timeout", "1500ms", "--newest", "20"}, {"--timeout", "4500ms"}} {
		if got := clustertest.Run(t, nil, append([]string{"tail", "--url", url}, flags...)...); got.Code == 0 || got.Stderr == "" {
			t.Errorf("%v: got %+v", flags, got)
		}
	}
}

func TestATailThatTimesOutBehindIsNotComplete(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _ = r.ParseForm(); r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			fmt.Fprintln(w, `{"checkpoint":{"cursor":"1","behind":true}}`)
			_ = http.NewResponseController(w).Flush()
		}
	}))
	defer gateway.Close()
	if got := clustertest.Run(t, nil, "tail", "--url", gateway.URL, "--timeout", "1s"); got.Code == 0 || got.Stderr == "" {
		t.Errorf("got %+v", got)
	}
}

// The gateway pauses for longer than the client waits for the first, cheap search.
func TestAnExportKeepsItsDeadlineAfterAGatewaysPause(t *testing.T) {
	t.Parallel()
	var searches atomic.Int64
	var deadline atomic.Value
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		timeout := r.FormValue("timeout")
		if r.URL.Path != "/api/v1/search" || searches.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		deadline.Store(timeout)
		fmt.Fprintln(w, `{"summary":{"status":"complete","answered":[0]}}`)
	}))
	t.Cleanup(gateway.Close)
	got := clustertest.Run(t, nil, "search", "--url", gateway.URL, "hello")
	if timeout, _ := time.ParseDuration(fmt.Sprint(deadline.Load())); got.Code != 0 || timeout != exportTimeout {
		t.Errorf("with a deadline of %v, got %+v", timeout, got)
	}
}
