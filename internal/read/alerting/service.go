// Package alerting runs a cluster's alert rules on its gateways.
//
// Every gateway has a copy of every rule's state, which it exchanges with the controller each second (sync.go).
// The reply lists the gateways that are doing so. Each rule is run by one of them, chosen by a hash, which also sends
// its notices (run.go, notify.go). When that gateway goes, the next carries on from its copy. Each also keeps
// the states on its disk, for when no other copy is left (disk.go).
//
// A gateway that cannot reach the controller cannot tell who else is alive. It then also runs the rules for which it is next
// in line. Notices may so come twice, and the states are merged afterwards. journal/interfaces/alert-rules.md has the reasons.
package alerting

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const tickInterval = 200 * time.Millisecond

// Config connects a Service to its gateway.
type Config struct {
	// Name and URL are the gateway's.
	Name, URL string
	Settings  func() settings.Set
	// ClusterVersion is 0 until the gateway has a map.
	ClusterVersion func() shardmap.ClusterVersion
	// Now returns the cluster's time, in Unix nanoseconds.
	Now func() int64
	// Query answers a query with a role's access.
	Query func(ctx context.Context, role, cluster, query string, from, to time.Time, timeout time.Duration) (*api.Statistics, error)
	// LastWrites returns when the gateway last saved some lines, and last failed to, by its own clock.
	LastWrites func() (saved, refused time.Time)
	// Strain says how much other searches are waiting, from 0 to 1.
	Strain func() float64
	// Control puts a request to the controller.
	Control func(context.Context, *msg.Admin) (*msg.AdminReply, error)
	// Post sends a notice. It is the function Post, but in tests.
	Post func(ctx context.Context, address string, body []byte) error
	// Path is the file in FS that keeps the states across a restart.
	FS      vfs.FS
	Path    string
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Service is one gateway's part in alerting.
type Service struct {
	config                    Config
	runs, notices             *prometheus.CounterVec
	previews                  chan struct{}
	wake, shareSoon, saveSoon chan struct{}
	tasks                     sync.WaitGroup

	mu sync.Mutex
	// rules are those of settings. They and entries are by settings.Alert.Key.
	settings settings.Set
	revision settings.Revision
	rules    map[string]*settings.Alert
	entries  map[string]*entry
	// gateways is the controller's last list, and synced when it came, or else when the service started.
	gateways []string
	synced   time.Time
	cursor   alert.Cursor
	ticked   time.Time
	// returned is when the gateway began, or woke from a pause.
	returned time.Time
	// strain is the highest of any gateway, as of synced.
	strain float64
	// No run starts before nextStart. paced fires then, if one is waiting.
	nextStart time.Time
	paced     *time.Timer
	// running has the role of each run that holds a slot.
	running []string
	sending [alert.Receivers]int
	// snapshots counts those that were taken for the disk, and saved is the number of the last that reached it.
	snapshots, saved int
}

// entry is a gateway's copy of one rule's state, and its own work on it.
type entry struct {
	state alert.State
	// base and generation are those of the record that a board last had. It lacks the edits after the first shared ones.
	board, base, generation uint64
	edits, shared           int
	changedAt               time.Time
	// rank is the gateway's place in line for the rule, from 0. It is -1 if there is no list of gateways.
	rank int

	// soundAt is when the rule last ran well, or became this gateway's to run. It is zero while it is another's.
	soundAt time.Time
	// takenAt is the cluster's time when it became so.
	takenAt time.Time
	run     attempt
	catchUp
	queues [alert.Receivers]queue
}

// attempt is the progress of something that is tried until it works, one try at a time.
type attempt struct {
	underWay       bool
	began, retryAt time.Time
	failures       int
}

func (a *attempt) mayBegin() bool { return !a.underWay && !time.Now().Before(a.retryAt) }

func (a *attempt) begin() { a.underWay, a.began = true, time.Now() }

// end makes the next try wait for at least a second, if this one failed.
func (a *attempt) end(err error, maxDelay time.Duration) {
	a.underWay = false
	if err == nil {
		a.failures = 0
		return
	}
	a.retryAt = time.Now().Add(min(time.Second<<min(a.failures, 10), maxDelay))
	a.failures++
}

func (e *entry) edited() {
	e.edits++
	e.changedAt = time.Now()
}

// New returns a service that does nothing until Run.
func New(config Config) *Service {
	metrics := promauto.With(config.Metrics)
	s := &Service{
		config: config, entries: map[string]*entry{}, synced: time.Now(), ticked: time.Now(), returned: time.Now(),
		wake: make(chan struct{}, 1), shareSoon: make(chan struct{}, 1), saveSoon: make(chan struct{}, 1),
		previews: make(chan struct{}, maxPreviews), paced: time.NewTimer(0),
		runs: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlight_alert_runs_total", Help: "Runs of alert rules at this gateway, by outcome: done or failed.",
		}, []string{"outcome"}),
		notices: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlight_alert_notices_total", Help: "Tries at sending alerts to a receiver, by outcome: done or failed.",
		}, []string{"receiver", "outcome"}),
	}
	for _, outcome := range []string{done, failed} {
		s.runs.WithLabelValues(outcome)
		for to := range alert.Receivers {
			s.notices.WithLabelValues(to.String(), outcome)
		}
	}
	if err := s.load(); err != nil {
		config.Log.Warn("the saved states of alert rules cannot be read, so only other members' copies count", "error", err)
	}
	return s
}

const done, failed = "done", "failed"

func outcomeOf(err error) string {
	if err != nil {
		return failed
	}
	return done
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer noticeClient.CloseIdleConnections()
	saving, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		s.keepOnDisk(saving)
	}()
	defer func() {
		s.tasks.Wait()
		stopSaving()
		select {
		case <-saved:
		case <-time.After(diskPatience):
		}
	}()
	s.tasks.Go(func() { s.keepInSync(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		s.tick(ctx)
		select {
		case <-ticker.C:
		case <-s.paced.C:
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

// update makes a change under the lock, and has a tick follow.
func (s *Service) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	signal(s.wake)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Service) now() time.Time { return time.Unix(0, s.config.Now()).UTC() }

// id tells the gateway from others, which may have its name.
func (s *Service) id() string { return s.config.Name + " " + s.config.URL }

// cutOff reports whether the controller has been out of reach for longer than an election takes.
func (s *Service) cutOff() bool { return s.ticked.Sub(s.synced) > alert.Absence }

// tick starts whatever is due.
func (s *Service) tick(ctx context.Context) {
	began, now := time.Now(), s.now() // All is judged as of these, since the process may be paused at any point.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readSettings()
	if began.Sub(s.ticked) > alert.Absence {
		// The process has been paused, and others have run its rules. Like a new one, it first tries to learn what they found.
		s.synced, s.returned = time.Now(), time.Now()
		s.setGateways(nil)
	}
	s.ticked = began
	if len(s.entries) == 0 {
		return
	}
	if s.rules == nil { // The settings have yet to come.
		s.returned = began
		return
	}
	notify, cutOff := s.settings.Notify(), s.cutOff()
	var due []*entry
	var needed float64
	for key, e := range s.entries {
		if s.rules[key] == nil && time.Since(e.changedAt) > alert.Memory {
			delete(s.entries, key)
			continue
		}
		if ours := e.rank == 0 || cutOff && e.rank <= 1; !ours {
			e.soundAt = time.Time{}
			e.dropQueued()
			continue
		}
		if e.soundAt.IsZero() {
			e.soundAt, e.takenAt, e.catchUp = time.Now(), now, catchUp{}
		}
		s.follow(e, key, now)
		if e.state.Address(notify) {
			e.dropQueued()
			e.edited()
		}
		if began.Sub(e.soundAt) > e.state.Patience() && e.state.Fail(now) {
			s.config.Log.Warn("an alert rule cannot be evaluated", "rule", key, "error", e.state.Error)
			e.edited()
		}
		if e.state.Forget(notify) {
			e.edited()
		}
		if !e.state.Removed {
			needed += 1 / time.Duration(e.state.Rule.Every).Seconds()
		}
		_, isDue := e.state.Due(now)
		// A copy that has just been taken over may still have an alert which the last gateway has resolved. To repeat that would page again.
		justTaken := now.Sub(e.takenAt).Abs() < 2*alert.Absence
		if stale := justTaken && isDue && e.state.Error == "" && e.state.Lag(e.takenAt) >= 0; !stale {
			s.startDeliveries(ctx, e, notify)
		}
		if isDue && e.run.mayBegin() {
			due = append(due, e)
		}
	}
	s.startRuns(ctx, due, needed, now)
}

// follow brings a state up to date with the settings.
func (s *Service) follow(e *entry, key string, now time.Time) {
	if e.state.Follow(s.rules[key], s.revision, now) {
		e.soundAt, e.run.retryAt, e.catchUp = time.Now(), time.Time{}, catchUp{}
		e.edited()
	}
}

// readSettings gives each rule an entry.
func (s *Service) readSettings() {
	current := s.config.Settings()
	if current.Equal(s.settings) {
		return
	}
	s.settings, s.rules = current, map[string]*settings.Alert{}
	s.revision = current.Latest()
	for _, rule := range current.Alerts() {
		s.rules[rule.Key()] = &rule
		if s.entries[rule.Key()] == nil {
			s.addEntry(rule.Key()).state = alert.State{Rule: rule, Revision: s.revision}
		}
	}
}

func (s *Service) addEntry(key string) *entry {
	s.entries[key] = &entry{rank: s.rankFor(key), changedAt: time.Now()}
	return s.entries[key]
}

func (s *Service) rankFor(key string) int { return slices.Index(alert.Ranked(s.gateways, key), s.id()) }
