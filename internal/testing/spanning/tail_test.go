package spanning

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// link is the way to a gateway, which a test can cut.
type link struct {
	*httptest.Server
	// A link that swallows takes requests, and never answers.
	isCut, swallows atomic.Bool
}

func newLink(t *testing.T, gateway string) *link {
	target, _ := url.Parse(gateway)
	l, proxy := new(link), httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ErrorHandler = -1, func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	l.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.isCut.Load() {
			if l.swallows.Load() {
				_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the asker has left.
				<-r.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { l.cut(true); l.Close() })
	return l
}

func (l *link) cut(cut bool) {
	if l.isCut.Store(cut); cut {
		l.CloseClientConnections()
	}
}

// reader follows a tail as the manual says, and hangs up now and then.
type reader struct {
	t      *testing.T
	urls   []string
	form   url.Values
	cursor string
	seen   map[string]int
	last   api.Checkpoint
}

// until reads checkpoints until the condition holds.
func (r *reader) until(what string, holds func() bool) {
	r.t.Helper()
	clustertest.Eventually(r.t, what, func() error {
		if err := r.connect(holds); err != nil || holds() {
			return err
		}
		return fmt.Errorf("it has %d lines, and lacks %+v", len(r.seen), r.last.Missing)
	})
}

func (r *reader) connect(holds func() bool) error {
	ctx, hangUp := context.WithCancel(r.t.Context())
	defer hangUp()
	form := with(r.form, "cursor", r.cursor)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, r.urls[rand.IntN(len(r.urls))]+"/api/v1/tail", strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	resp, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var held []api.Line
	for records, rounds := bufio.NewScanner(resp.Body), 1+rand.IntN(4); rounds > 0 && records.Scan(); {
		var record struct {
			api.Line
			Checkpoint *api.Checkpoint
		}
		if err := json.Unmarshal(records.Bytes(), &record); err != nil || resp.StatusCode != http.StatusOK {
			return fmt.Errorf("HTTP %d: %s", resp.StatusCode, records.Bytes())
		}
		if record.Checkpoint == nil {
			held = append(held, record.Line)
			continue
		}
		for _, l := range held {
			r.seen[l.Cluster+" "+l.Message]++
		}
		if held, r.last, rounds = nil, *record.Checkpoint, rounds-1; r.last.Cursor != "" {
			r.cursor = r.last.Cursor
		}
		if len(r.last.Gaps) > 0 {
			r.t.Errorf("the tail has the gaps %+v", r.last.Gaps)
		}
		if holds() {
			break
		}
	}
	return nil
}

// save sends a line with the message, and one that no tail wants.
func save(c *clustertest.Cluster, dataset, message string) {
	body := fmt.Appendf(nil, "{\"message\":%q}\n{\"message\":\"other\"}\n", message)
	c.Ingest(client.IngestRequest{Body: body, Key: fmt.Sprintf("%032x", rand.Uint64()), Params: url.Values{"dataset": {dataset}, "sent_at": {time.Now().UTC().Format(time.RFC3339Nano)}}})
}

func TestATailShowsEachLineOfEachClusterOnce(t *testing.T) {
	t.Parallel()
	eu, us := clustertest.Start(t, clustertest.Options{InMemory: true, Shards: 2, Gateways: 2}), clustertest.Start(t, clustertest.Options{InMemory: true, Shards: 3})
	way := newLink(t, us.URL())
	eu.Apply(fmt.Sprintf("clusters: {self: eu, remotes: {us: {urls: ['%s']}}}", way.URL))
	us.SetDatasets("audit")
	newReader := func(pairs ...string) *reader {
		return &reader{t: t, urls: []string{eu.Gateways[0].URL, eu.Gateways[1].URL}, form: with(nil, pairs...), seen: map[string]int{}}
	}
	want, sent := map[string]int{}, 0
	send := func() {
		for name, c := range map[string]*clustertest.Cluster{"eu": eu, "us": us} {
			for range 5 {
				sent++
				save(c, "default", fmt.Sprint("kept ", sent))
				want[fmt.Sprintf("%s kept %d", name, sent)] = 1
			}
		}
	}
	r := newReader("q", "kept", "cluster", "*")
	lacksUS := func() bool { return len(r.last.Missing) > 0 && r.last.Missing[0].Cluster == "us" }
	hasAll := func() bool { return len(r.seen) >= len(want) && len(r.last.Missing) == 0 }
	for _, swallows := range []bool{true, false} { // The first time, the tail begins while the remote is out of reach.
		way.swallows.Store(swallows)
		way.cut(true)
		r.until("the remote to be named", lacksUS)
		before := len(r.seen)
		send()
		r.until("this cluster's lines to come", func() bool { return len(r.seen) == before+5 && lacksUS() })
		way.cut(false)
		send()
		r.until("every line to come", hasAll)
	}
	if !maps.Equal(r.seen, want) {
		t.Errorf("the tail has %v, want %v", r.seen, want)
	}

	for _, c := range []struct {
		reader *reader
		want   string
	}{
		{newReader("q", "last shardlight_cluster:us", "cluster", "*"), "[us last in audit us last in default]"},
		{newReader("q", "last", "cluster", "eu,us", "dataset", "audit"), "[us last in audit]"},
		{newReader("q", "last shardlight_cluster:eu", "cluster", "eu"), "[eu last in default]"},
	} {
		c.reader.until("the tail to begin", func() bool { return c.reader.cursor != "" && len(c.reader.last.Missing) == 0 })
		defer func() {
			got := func() string { return fmt.Sprint(slices.Sorted(maps.Keys(c.reader.seen))) }
			c.reader.until("the lines "+c.want, func() bool { return got() == c.want })
		}()
	}
	save(eu, "default", "last in default")
	for _, dataset := range []string{"default", "audit"} {
		save(us, dataset, "last in "+dataset)
	}

	for why, pairs := range map[string][]string{
		"another tail": {"cursor", r.cursor, "cluster", "us"}, "cut short": {"cursor", r.cursor[:len(r.cursor)-1]},
		"none of the clusters": {"dataset", "nowhere"}, "leave out rewind": {"cursor", r.cursor, "rewind", "1s"},
	} {
		if got := ask(t, eu.URL(), "/api/v1/tail", with(r.form, append(pairs, "timeout", "20s")...)); got.code != http.StatusBadRequest || !strings.Contains(string(got.body), why) {
			t.Errorf("%v got HTTP %d: %.200s", pairs, got.code, got.body)
		}
	}
}

func TestATailEndsPartialWhileAClusterIsInDoubt(t *testing.T) {
	t.Parallel()
	eu, us := clustertest.Start(t, clustertest.Options{InMemory: true, Shards: 1}), clustertest.Start(t, clustertest.Options{InMemory: true, Shards: 1})
	archive := "file://" + t.TempDir()
	eu.Apply(fmt.Sprintf("archive: {url: %q}", archive))
	save(eu, "default", "archived")
	run := func(c *clustertest.Cluster, args ...string) { c.Run(args...).MustSucceed(t, args) }
	run(eu, "admin", "flush")
	run(us, "admin", "recover", archive, "--yes")
	eu.SetRemote("eu", "us", us)
	us.SetRemote("us", "eu", eu)

	endsLacking := func(c *clustertest.Cluster, want string) {
		t.Helper()
		clustertest.Eventually(t, "a tail's summary", func() error {
			var got []string
			for _, m := range ask(t, c.URL(), "/api/v1/tail", with(nil, "cluster", "*", "timeout", "1s")).summary().Missing {
				got = append(got, fmt.Sprintf("%s/%d doubt=%v", m.Cluster, m.Shard, m.Doubt))
			}
			if strings.Join(got, " ") != want {
				return fmt.Errorf("it lacks %q, want %q", got, want)
			}
			return nil
		})
	}
	endsLacking(us, "/0 doubt=true")
	endsLacking(eu, "us/0 doubt=true")
	run(us, "admin", "acknowledge", "--yes")
	endsLacking(eu, "")
}
