package search

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
)

const linkRoundTrip = 80 * time.Millisecond

// fakeLink stands in for package remote, on a fake clock. Every read of eu spans us.
type fakeLink struct {
	eu, us *rig
	client *http.Client
	rounds atomic.Int64
	// spoil, if set, changes each reply, or fails it. errLost makes the link wait until its time is up.
	spoil atomic.Pointer[func(*msg.SourceReply) error]
}

var errLost = errors.New("the cluster did not answer in time")

func onFakeLink(t *testing.T, test func(t *testing.T, l *fakeLink)) {
	t.Helper()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, eu *rig) {
		l := &fakeLink{eu: eu, us: newRig(t, rigConfig{shards: 3, bubble: &bubble{fakewire.New(t), eu.onStores}})}
		l.client = serveOverPipes(t, l.us.service.Source(nil))
		mux := http.NewServeMux()
		for name, serve := range map[string]func(*Call) error{"search": search, "count": count, "stats": stats} {
			mux.Handle("/api/v1/"+name, eu.service.Endpoint(name, func(c *Call) error {
				c.span = &span{Span: fanout.Span{Self: "eu", Local: true, Remotes: []fanout.Remote{{Name: "us", Shards: 3, Ask: l.ask}}}}
				return serve(c)
			}))
		}
		eu.client, l.us.batches = serveOverPipes(t, mux), 1000
		eu.fill(100, "of eu")
		l.us.fill(100, "of us")
		time.Sleep(time.Second)
		test(t, l)
	})
}

func (l *fakeLink) ask(ctx context.Context, request *msg.SourceRequest, done func(*msg.SourceReply, error)) {
	l.rounds.Add(1)
	ctx, cancel := context.WithTimeout(ctx, request.Budget)
	request.Name, request.AllDatasets, request.Budget = "us", true, request.Budget-2*linkRoundTrip
	post, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://us", bytes.NewReader(request.Encode()))
	go func() {
		defer cancel()
		sleep.For(ctx, linkRoundTrip)
		reply, err := l.exchange(post)
		if errors.Is(err, errLost) {
			<-ctx.Done()
		}
		done(reply, err)
	}()
}

func (l *fakeLink) exchange(post *http.Request) (*msg.SourceReply, error) {
	response, err := l.client.Do(post)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // One that is cut short cannot be decoded.
	reply, err := msg.DecodeSourceReply(body)
	if spoil := l.spoil.Load(); spoil != nil && err == nil {
		err = (*spoil)(reply)
	}
	return reply, err
}

func (l *fakeLink) setSpoil(spoil func(*msg.SourceReply) error) { l.spoil.Store(&spoil) }

// silence makes one shard of us answer no more.
func (l *fakeLink) silence(silent line.ShardID) {
	l.us.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		if shard != silent {
			pass(replica.Verdict{})
		}
	})
}

func missingNames(s api.Summary) string {
	var names []string
	for _, m := range s.Missing {
		names = append(names, m.Name())
	}
	return strings.Join(names, ", ")
}

const allOfUS = "shard 0 of us, shard 1 of us, shard 2 of us"

func TestSpanningReadsTakeOneRoundTrip(t *testing.T) {
	onFakeLink(t, func(t *testing.T, l *fakeLink) {
		for _, ask := range []func() api.Summary{
			func() api.Summary { _, s := l.eu.search("q", "us", "newest", 200); return s },
			func() api.Summary { return l.eu.count("q", "*", "step", "10ms", "by", "message").Summary },
			func() api.Summary { return l.eu.stats("q", "* | stats count(), first(message) by message").Summary },
		} {
			began := time.Now()
			if s := ask(); s.Status != api.Complete || l.rounds.Swap(0) != 1 || time.Since(began) > linkRoundTrip*5/4 {
				t.Errorf("after %v: %+v", time.Since(began), s)
			}
		}
	})
}

func TestBadRemoteIsNamedAndHoldsNoLinesUp(t *testing.T) {
	lines := func(change func(*msg.Lines)) func(*msg.SourceReply) error {
		return func(reply *msg.SourceReply) error {
			if m, ok := reply.Reply.(*msg.Lines); ok {
				change(m)
			} else {
				reply.Reply.(*msg.Counts).Diverted = make([]msg.DivertedCounts, 1)
			}
			return nil
		}
	}
	for name, spoil := range map[string]func(*msg.SourceReply) error{
		"cut off":    func(*msg.SourceReply) error { return errLost },
		"busy":       func(*msg.SourceReply) error { return remote.ErrBusy },
		"wrong kind": func(reply *msg.SourceReply) error { reply.Reply = new(msg.FieldNames); return nil },
		"flooding":   lines(func(m *msg.Lines) { *m = msg.Lines{Data: make([]byte, 4<<20)} }),
		"stalling":   lines(func(m *msg.Lines) { *m = msg.Lines{Watermark: line.FirstKey(at(0))} }),
		"malformed":  lines(func(m *msg.Lines) { *m = msg.Lines{Data: []byte("x"), Done: true} }),
	} {
		t.Run(name, func(t *testing.T) {
			onFakeLink(t, func(t *testing.T, l *fakeLink) {
				l.setSpoil(spoil)
				for _, oldest := range []string{"150", ""} {
					began := time.Now()
					got, s := l.eu.search("q", "*", "oldest", oldest, "timeout", "2s")
					want := l.eu.allIDs()[:map[string]int{"150": 150, "": 200}[oldest]]
					if !slices.Equal(gotIDs(got), want) || missingNames(s) != allOfUS || len(s.Answered) != 2 || time.Since(began) > 1700*time.Millisecond {
						t.Errorf("%d lines after %v: %+v", len(got), time.Since(began), s)
					}
				}
				if c := l.eu.count("q", "*", "timeout", "2s"); c.Total != 200 || missingNames(c.Summary) != allOfUS || (c.Summary.Clusters[1].Status == api.Busy) != (name == "busy") {
					t.Errorf("%+v", c)
				}
				if s := l.eu.stats("q", "* | stats first(message)", "compare", "1h", "timeout", "2s"); len(s.Rows) != 1 || missingNames(s.Summary) != allOfUS {
					t.Errorf("%+v", s)
				}
			})
		})
	}
}

func TestLaterPagesNameWhatARemoteLackedEarlier(t *testing.T) {
	onFakeLink(t, func(t *testing.T, l *fakeLink) {
		l.silence(1)
		got, first := l.eu.search("q", "*", "oldest", 100, "timeout", "2s")
		if c := l.eu.count("q", "*", "timeout", "2s"); len(got) != 100 || missingNames(first) != "shard 1 of us" || c.Total != 400 || missingNames(c.Summary) != "shard 1 of us" {
			t.Fatalf("%d lines: %+v, and %+v", len(got), first, c)
		}
		l.us.barrier.Store(nil)
		_, second := l.eu.search("q", "*", "oldest", 100, "cursor", first.Next)
		if missingNames(second) != "shard 1 of us" || second.Missing[0].Reason != reasonEarlierPage {
			t.Fatalf("%+v", second)
		}
		l.setSpoil(func(*msg.SourceReply) error { return errLost })
		_, third := l.eu.search("q", "*", "oldest", 10, "cursor", second.Next, "timeout", "2s")
		l.spoil.Store(nil)
		if _, fourth := l.eu.search("q", "*", "oldest", 10, "cursor", third.Next); missingNames(fourth) != allOfUS || len(fourth.Answered) != 2 {
			t.Fatalf("%+v", fourth)
		}
	})
}

func TestExportStopsWhereARemoteDoes(t *testing.T) {
	for name, fail := range map[string]func(*fakeLink){
		"the link":      func(l *fakeLink) { l.setSpoil(func(*msg.SourceReply) error { return errLost }) },
		"a shard of it": func(l *fakeLink) { l.silence(1) },
	} {
		t.Run(name, func(t *testing.T) {
			onFakeLink(t, func(t *testing.T, l *fakeLink) {
				l.us.fill(1500, "more than a frame")
				l.setSpoil(func(*msg.SourceReply) error { fail(l); return nil })
				got, s := l.eu.search("q", "*", "timeout", "5s")
				if s.Status != api.Partial || s.Next == "" || len(got) == 0 {
					t.Fatalf("%d lines: %+v", len(got), s)
				}
				l.spoil.Store(nil)
				l.us.barrier.Store(nil)
				rest, s := l.eu.search("q", "*", "cursor", s.Next)
				l.eu.lines = append(l.eu.lines, l.us.lines...)
				if !slices.Equal(gotIDs(append(got, rest...)), l.eu.allIDs()) || s.Status != api.Complete {
					t.Fatalf("%d and %d lines of %d: %+v", len(got), len(rest), len(l.eu.lines), s)
				}
			})
		})
	}
}
