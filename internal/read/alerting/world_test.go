package alerting

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	receivers = "notify: {alertmanager: ['http://localhost/am', 'http://localhost/am2', 'http://localhost/am3'], webhook: 'http://localhost/hook'}\n"
	storm     = "alerts: [{name: Storm, query: 'level:error | stats count() as n by service | where n:>100', over: 1m, every: 10s, for: 1m}]"
)

// bug, as a world's status, makes its queries panic.
const bug api.Status = "bug"

var errDown = errors.New("down")

// world is some gateways, and all that is around them, on a fake clock.
type world struct {
	t        *testing.T
	gateways []*Service
	kills    []func()
	disks    []*vfs.Mem
	// pause is how long the next gateway to read the time then stands still.
	pause atomic.Int64
	// latency is how long a notice takes each way.
	latency atomic.Int64
	// hung is the address at which every notice times out.
	hung atomic.Value

	mu       sync.Mutex
	settings settings.Set
	// board is nil while control is down.
	board  *alert.Board
	boards uint64
	// storms has, for each service, the times at which its row comes and goes.
	storms map[string][]time.Time
	// An answer that is not complete has no true row, and one false one.
	status api.Status
	took   map[string]time.Duration // by role
	strain float64
	deaf   bool // the receivers are down
	// saved and refused are when lines last were.
	saved, refused time.Time
	// cut has the gateways that cannot reach control, and frozen until when each stands still in any call.
	cut    map[int]bool
	frozen map[int]time.Time
	// tooLarge is the runs that always fail, and refusals is the webhook's status for some services.
	tooLarge alert.Span
	refusals map[string]int
	// answered has the time of each run that had a complete answer.
	answered map[time.Time]bool
	runs     map[string]int
	running  int
	mostRuns int
	// heard has each receiver's notices, by service, or else by the alert's name, after any team and a slash.
	heard  [alert.Receivers]map[string][]api.AlertState
	leases map[string]time.Time
	// skipped is the last that a notice has said of skipped runs.
	skipped string
}

func newWorld(t *testing.T, gateways int, file string) *world {
	w := &world{
		t: t, gateways: make([]*Service, gateways), kills: make([]func(), gateways), status: api.Complete,
		cut: map[int]bool{}, frozen: map[int]time.Time{}, answered: map[time.Time]bool{},
		storms: map[string][]time.Time{}, runs: map[string]int{}, leases: map[string]time.Time{}, heard: [alert.Receivers]map[string][]api.AlertState{{}, {}, {}, {}},
	}
	w.startControl()
	for i := range gateways {
		w.disks = append(w.disks, vfs.NewMem())
		if err := w.disks[i].MkdirAll("/gateway"); err != nil {
			t.Fatal(err)
		}
		w.start(i)
		t.Cleanup(func() { w.kills[i]() })
	}
	time.Sleep(2 * alert.Absence)
	w.apply(receivers + file)
	return w
}

func (w *world) do(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) apply(text string) {
	file, err := settings.ParseFile(text)
	if err == nil {
		w.do(func() { w.settings, err = file.Apply(w.settings, time.Now().UnixNano()) })
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) stopControl() { w.do(func() { w.board = nil }) }

func (w *world) startControl() {
	w.do(func() {
		w.boards++
		w.board = alert.NewBoard(w.boards, time.Now())
	})
}

// toggle starts or ends a service's storm.
func (w *world) toggle(service string) {
	w.do(func() { w.storms[service] = append(w.storms[service], time.Now()) })
}

func (w *world) start(i int) {
	ctx, cancel := context.WithCancel(context.Background())
	thaw := func() (cut bool) {
		var until time.Time
		w.do(func() { until, cut = w.frozen[i], w.cut[i] })
		delay(ctx, time.Until(until))
		return cut
	}
	s := New(Config{
		Name: fmt.Sprint(i), URL: "http://localhost", Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Now: func() int64 {
			thaw()
			defer time.Sleep(time.Duration(w.pause.Swap(0)))
			return time.Now().UnixNano()
		},
		FS: w.disks[i], Path: "/gateway/alerts",
		Query: func(ctx context.Context, role, _, _ string, _, to time.Time, _ time.Duration) (*api.Statistics, error) {
			defer thaw()
			return w.query(ctx, role, to)
		},
		Control: func(ctx context.Context, m *msg.Admin) (*msg.AdminReply, error) {
			if thaw() {
				return nil, errDown
			}
			return w.control(ctx, m)
		},
		Post: func(ctx context.Context, address string, body []byte) error {
			if w.hung.Load() == address {
				delay(ctx, noticeTimeout)
				return errDown
			}
			delay(ctx, time.Duration(w.latency.Load()))
			thaw()
			err := w.post(ctx, address, body)
			delay(ctx, time.Duration(w.latency.Load()))
			return cmp.Or(err, ctx.Err())
		},
		LastWrites: func() (saved, refused time.Time) {
			w.do(func() { saved, refused = w.saved, w.refused })
			return saved, refused
		},
		Settings: func() (s settings.Set) {
			w.do(func() { s = w.settings })
			return s
		},
		Strain: func() (strain float64) {
			w.do(func() { strain = w.strain })
			return strain
		},
	})
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	w.gateways[i], w.kills[i] = s, func() {
		w.disks[i].SetHook(func(vfs.Op, string) error { return errDown }) // A kill saves nothing.
		cancel()
		running.Wait()
		w.disks[i].SetHook(nil)
	}
}

func (w *world) control(ctx context.Context, m *msg.Admin) (*msg.AdminReply, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var offer alert.Offer
	if w.board == nil || ctx.Err() != nil || json.Unmarshal(m.Request, &offer) != nil {
		return nil, errDown
	}
	return &msg.AdminReply{Status: http.StatusOK, Body: encode(w.board.Exchange(offer, time.Now()))}, nil
}

func (w *world) query(ctx context.Context, role string, to time.Time) (*api.Statistics, error) {
	took := 30 * time.Millisecond
	w.do(func() {
		w.runs[role]++
		w.running++
		w.mostRuns, took = max(w.mostRuns, w.running), max(took, w.took[role])
	})
	sleep.For(ctx, took)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	reply := &api.Statistics{By: []string{"service"}, Functions: []string{"n"}, Summary: api.Summary{Status: w.status, Datasets: []string{"default"}}}
	add := func(service string) {
		reply.Rows = append(reply.Rows, api.Row{By: map[string]string{"service": service}, Results: api.Results{Values: map[string]*float64{"n": new(101.0)}}})
	}
	if to.After(w.tooLarge.From) && !to.After(w.tooLarge.To) {
		return nil, errors.New("the subquery has too many values")
	}
	switch w.status {
	case api.Busy:
		return nil, errors.New("the cluster is busy")
	case bug:
		panic(bug)
	case api.Partial:
		add("false")
	default:
		w.answered[to] = true
		for service, times := range w.storms {
			if toggles, _ := slices.BinarySearchFunc(times, to, time.Time.Compare); toggles%2 == 1 {
				add(service)
			}
		}
	}
	return reply, nil
}

func (w *world) post(ctx context.Context, address string, body []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.deaf || ctx.Err() != nil {
		return errDown
	}
	var message webhookMessage
	to, into := alert.Webhook, any(&message)
	for member := range alert.Receivers {
		if address == member.URL(w.settings.Notify())+"/api/v2/alerts" {
			to, into = member, &message.Alerts
		}
	}
	if err := json.Unmarshal(body, into); err != nil {
		return err
	}
	for _, n := range message.Alerts {
		name, ok := n.Labels["service"]
		if !ok {
			name = n.Labels["alertname"]
		}
		if team := n.Labels["team"]; team != "" {
			name = team + "/" + name
		}
		if status := w.refusals[name]; status != 0 && to == alert.Webhook {
			return refusedError(status)
		}
		w.skipped = cmp.Or(n.Annotations[alert.SkippedAnnotation], w.skipped)
		if to != alert.Webhook {
			w.expire(name)
			n.Status = api.AlertResolved
			delete(w.leases, to.String()+name)
			if n.EndsAt.After(time.Now()) {
				n.Status, w.leases[to.String()+name] = api.AlertFiring, n.EndsAt
			}
		}
		w.heard[to][name] = append(w.heard[to][name], n.Status)
	}
	return nil
}

func (w *world) expire(name string) {
	for to := range alert.Receivers {
		if until, ok := w.leases[to.String()+name]; ok && until.Before(time.Now()) {
			w.t.Errorf("the %v has had to resolve %s by itself", to, name)
		}
	}
}

// history returns what a receiver has heard of a service, without repeats.
func (w *world) history(to alert.Receiver, name string) (states []api.AlertState) {
	w.do(func() {
		w.expire(name)
		states = slices.Compact(slices.Clone(w.heard[to][name]))
	})
	return states
}

// after waits, and then checks both receivers' history of a service.
func (w *world) after(d time.Duration, name string, want ...api.AlertState) {
	w.t.Helper()
	time.Sleep(d)
	for to := range alert.Receivers {
		if got := w.history(to, name); !slices.Equal(got, want) {
			w.t.Fatalf("the %v has heard %v of %s, want %v", to, got, name, want)
		}
	}
}

// firstRule is as a gateway lists it for an administrator.
func (w *world) firstRule(gateway int) api.AlertRule {
	return w.gateways[gateway].list(guard.Principal{Access: settings.Access{All: true}}).Rules[0]
}

// runner returns the gateway that runs the first rule, as another sees it.
func (w *world) runner(seenBy int) int { return int(w.firstRule(seenBy).Gateway[0] - '0') }

// delay makes no timer that has already expired. Two of those at once, on a fake clock, crash the race detector.
func delay(ctx context.Context, d time.Duration) {
	if d > 0 {
		sleep.For(ctx, d)
	}
}
