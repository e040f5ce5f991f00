package intake

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// intakeWindow is the seconds over which a dataset's intake is averaged.
	intakeWindow = 10
	// slowedFor is how long a dataset counts as slowed after it has owed for most of the time between two reports. It spans a few heartbeats.
	slowedFor = 3 * time.Second
	// allowanceLasts is how long a gateway may spend a dataset's savings without hearing from control.
	allowanceLasts = 3 * time.Second
	// overdrawnFor is how long a dataset counts as overdrawn after a sender has been let past its quota.
	overdrawnFor = time.Minute
	// A refused sender is reported for misdirectedFor, which is longer than most wait between retries. Up to maxMisdirected are.
	misdirectedFor, maxMisdirected = time.Minute, 16
)

// Meter counts what a gateway takes in for each dataset, and keeps that to the gateway's
// part of the dataset's quota. control/quotas.go divides a quota. It is safe for concurrent use.
//
// A request's true size is known only once it has been read. So a sender may go on whenever
// the dataset owes nothing, and those after it wait until its bytes have been drawn.
type Meter struct {
	slowed    prometheus.Counter
	overdrawn *prometheus.CounterVec

	mu          sync.Mutex
	reportedAt  time.Time
	datasets    map[string]*datasetMeter
	misdirected map[msg.Misdirected]time.Time
}

type datasetMeter struct {
	// saved is by the Unix second, modulo its length.
	saved [intakeWindow + 1]savedInSecond

	quota     settings.Quota
	allowance msg.Allowance
	allowedAt time.Time
	// balance is below zero while the dataset owes. It is as of drawnAt.
	balance, drawn    float64
	drawnAt, slowedAt time.Time
	// overdrawnAt is when a sender was last let past the quota.
	overdrawnAt time.Time
	// owedSeconds is for how long it has owed since the last report.
	owedSeconds float64
	// turn is full while a sender is first in line.
	turn chan struct{}
}

type savedInSecond struct{ second, lines, bytes int64 }

// NewMeter returns a Meter. registerer may be nil.
func NewMeter(registerer prometheus.Registerer) *Meter {
	return &Meter{reportedAt: time.Now(), datasets: map[string]*datasetMeter{}, misdirected: map[msg.Misdirected]time.Time{}, slowed: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "shardlight_intake_quota_slowed_seconds_total", Help: "Time that requests were held for being over their dataset's quota.",
	}), overdrawn: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "shardlight_intake_past_quota_bytes_total", Help: "Bytes saved past a dataset's quota, since their shipper also had lines for other datasets.",
	}, []string{"dataset"})}
}

// of needs mu held.
func (m *Meter) of(dataset string) *datasetMeter {
	if m.datasets[dataset] == nil {
		m.overdrawn.WithLabelValues(dataset) // so that it starts from 0
		m.datasets[dataset] = &datasetMeter{allowance: msg.Allowance{Steady: msg.WholeQuota}, turn: make(chan struct{}, 1)}
	}
	return m.datasets[dataset]
}

func (d *datasetMeter) bytesPerSecond(now time.Time) float64 {
	part := d.allowance.Steady
	if now.Sub(d.allowedAt) < allowanceLasts {
		part = d.allowance.Now
	}
	return d.quota.BytesPerSecond() * float64(part) / msg.WholeQuota
}

// draw brings the balance up to now. It stops at a second's worth, since control does the saving up.
func (d *datasetMeter) draw(now time.Time) {
	rate, seconds := d.bytesPerSecond(now), now.Sub(d.drawnAt).Seconds()
	if d.balance < 0 {
		d.owedSeconds += min(seconds, -d.balance/rate)
	}
	bytes := max(0, min(rate*seconds, min(rate, d.quota.BytesPerSecond())-d.balance))
	d.balance, d.drawn, d.drawnAt = d.balance+bytes, d.drawn+bytes, now
}

// charge takes bytes from a dataset's balance, or gives them back. It returns how long the dataset will then owe for.
func (m *Meter) charge(dataset string, quota settings.Quota, bytes int) (owing time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d, now := m.of(dataset), time.Now()
	if d.quota != quota {
		d.quota, d.balance, d.drawnAt = quota, quota.BytesPerSecond(), now
	}
	if quota.IsZero() {
		return 0
	}
	d.draw(now)
	d.balance -= float64(bytes)
	return time.Duration(min(max(0, -d.balance)/d.bytesPerSecond(now), math.MaxInt32) * float64(time.Second))
}

// overdraw records bytes that were let past a dataset's quota. They are not charged, or its other senders would get no turn while the flood lasts.
func (m *Meter) overdraw(dataset string, bytes int) {
	m.overdrawn.WithLabelValues(dataset).Add(float64(max(bytes, 0)))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.of(dataset).overdrawnAt = time.Now()
}

// await holds a sender back until its dataset owes nothing, and charges it that many bytes. Senders go in the order that they came.
func (m *Meter) await(ctx context.Context, dataset string, quota func() settings.Quota, bytes int) error {
	m.mu.Lock()
	turn := m.of(dataset).turn
	m.mu.Unlock()
	began := time.Now()
	defer func() { m.slowed.Add(time.Since(began).Seconds()) }()
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		owing := m.charge(dataset, quota(), 0)
		if owing == 0 {
			m.charge(dataset, quota(), bytes)
			return nil
		}
		sleep.For(ctx, min(owing, rateRecheck))
	}
	return errOverQuota(dataset, quota())
}

func errOverQuota(dataset string, quota settings.Quota) error {
	return fmt.Errorf("the dataset %s is over its quota of %v", dataset, quota)
}

func (m *Meter) saved(dataset string, lines, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d, second := m.of(dataset), time.Now().Unix()
	s := &d.saved[second%int64(len(d.saved))]
	if s.second != second {
		*s = savedInSecond{second: second}
	}
	s.lines, s.bytes = s.lines+int64(lines), s.bytes+int64(bytes)
}

func (m *Meter) noteMisdirected(sender msg.Misdirected) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, known := m.misdirected[sender]; known || len(m.misdirected) < maxMisdirected {
		m.misdirected[sender] = time.Now()
	}
}

// Report returns a gateway's part of its heartbeat.
func (m *Meter) Report() (intake []msg.Intake, misdirected []msg.Misdirected) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	for name, d := range m.datasets {
		d.draw(now)
		if d.owedSeconds > now.Sub(m.reportedAt).Seconds()/2 {
			d.slowedAt = now
		}
		d.owedSeconds = 0
		var lines, bytes int64
		for _, s := range d.saved {
			if age := now.Unix() - s.second; 0 < age && age <= intakeWindow {
				lines, bytes = lines+s.lines, bytes+s.bytes
			}
		}
		perSecond := func(sum int64) uint64 { return uint64((sum + intakeWindow - 1) / intakeWindow) }
		intake = append(intake, msg.Intake{
			Dataset: name, LinesPerSecond: perSecond(lines), BytesPerSecond: perSecond(bytes), Drawn: uint64(d.drawn), Slowed: now.Sub(d.slowedAt) < slowedFor,
			Overdrawn: now.Sub(d.overdrawnAt) < overdrawnFor,
		})
	}
	m.reportedAt = now
	maps.DeleteFunc(m.misdirected, func(_ msg.Misdirected, at time.Time) bool { return now.Sub(at) > misdirectedFor })
	return intake, slices.Collect(maps.Keys(m.misdirected))
}

// Allow takes in control's reply to a heartbeat.
func (m *Meter) Allow(allowances []msg.Allowance) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	for _, a := range allowances {
		d := m.of(a.Dataset)
		d.draw(now)
		d.allowance, d.allowedAt = a, now
	}
}
