package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/failover"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

const (
	// The delay is the delayRank'th slowest of the last echoesKept echoes. One pause does not move it, and a lossy link does.
	echoesKept, delayRank = 40, 3
	// It is no more than the slowest of the last recentEchoes, so that a short fault is soon forgotten.
	recentEchoes = 12
	echoTimeout  = 2 * time.Second
	// If no echo has come back for silentAfter, the delay is at least that silence.
	silentAfter = 3 * fanout.EchoEvery
	// verdictLasts lets a gateway serve again when control, which knows how the others fare, has gone.
	verdictLasts = 5 * time.Second
	// After healedAfter quick echoes in a row, a gateway that is out refuses nothing, though control has yet to take it back.
	healedAfter = 5
	// A gateway is crowded for a second after it has had over crowdReads a second from clients that have no other.
	crowdReads = 10
)

// health measures what this gateway adds to a search, and keeps control's verdict on that. The measure is an echo from
// a node, timed from when it was due. It grows with a wait for a processor and with a slow or lossy network,
// and not with the cost of queries or the nodes' queues. See journal/searching/sick-machines.md.
type health struct {
	log *slog.Logger

	mu       sync.Mutex
	echoes   []echo    // the oldest first
	lastEcho time.Time // or when the echoes began
	// firstJudged and lastJudged span control's latest run of verdicts that the gateway is slow. out says that it has acted on them.
	firstJudged, lastJudged time.Time
	out                     bool
	// lastResorts counts such reads since countedFrom.
	lastResorts            int
	countedFrom, crowdedAt time.Time
}

type echo struct {
	node shardmap.NodeID
	due  time.Time
	took time.Duration
}

func (e echo) late() bool { return failover.FarSlower(e.took, 0) }

func newHealth(log *slog.Logger, metrics prometheus.Registerer) *health {
	h := &health{log: log}
	with := promauto.With(metrics)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_gateway_delay_seconds", Help: "This gateway's slower round trips to the nodes, with its waits for a processor.",
	}, func() float64 { return h.delay().Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_gateway_slow", Help: "1 while this gateway is far slower than the others, and so refuses reads.",
	}, func() float64 {
		if h.slow() {
			return 1
		}
		return 0
	})
	return h
}

// measure sends echoes until ctx ends.
func (h *health) measure(ctx context.Context, send func(context.Context) shardmap.NodeID) {
	h.mu.Lock()
	h.lastEcho = time.Now()
	h.mu.Unlock()
	var sending sync.WaitGroup
	defer sending.Wait()
	ticks := time.Tick(fanout.EchoEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case due := <-ticks:
			sending.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, echoTimeout)
				defer cancel()
				if node := send(ctx); node != 0 {
					h.add(echo{node, due, time.Since(due)})
				}
			})
		}
	}
}

func (h *health) add(e echo) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.echoes, h.lastEcho = append(h.echoes[max(0, len(h.echoes)+1-echoesKept):], e), time.Now()
}

// delay is 0 until it is known. It leaves out the node with the slowest echo, which may be the one at fault.
func (h *health) delay() (delay time.Duration) {
	h.mu.Lock()
	echoes, silence := slices.Clone(h.echoes), time.Since(h.lastEcho)
	cutOff := !h.lastEcho.IsZero() && silence >= echoTimeout
	h.mu.Unlock()
	if cutOff { // All such gateways are equally bad, however long it has lasted.
		return echoTimeout
	}
	if len(echoes) == 0 {
		return 0
	}
	slowerFirst := func(a, b echo) int { return cmp.Compare(b.took, a.took) }
	recent := slices.MinFunc(echoes[max(0, len(echoes)-recentEchoes):], slowerFirst)
	slices.SortFunc(echoes, slowerFirst)
	slowest := echoes[0].node
	echoes = slices.DeleteFunc(echoes, func(e echo) bool { return e.node == slowest })
	if len(echoes) >= delayRank {
		delay = min(echoes[delayRank-1].took, recent.took)
	}
	if silence >= silentAfter {
		return max(delay, silence)
	}
	return delay
}

// hear takes control's verdict.
func (h *health) hear(slow bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch now := time.Now(); {
	case !slow:
		h.lastJudged = time.Time{}
	case now.Sub(h.lastJudged) < verdictLasts:
		h.lastJudged = now
	default:
		h.firstJudged, h.lastJudged = now, now
	}
	h.decide()
}

// slow reports whether the gateway tells clients and load balancers to use another.
func (h *health) slow() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.decide()
	return h.out
}

// leavesToOthers reports whether a read is refused. That is of use only while another gateway would answer sooner.
// If the load is from clients that have no other, refusals would not lessen it, and only let those go first.
func (h *health) leavesToOthers(r *http.Request) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.decide()
	switch {
	case !h.out:
		return false
	case r.Header.Get(api.LastResortHeader) != "":
		h.countLastResort()
		return false
	case time.Since(h.lastEcho) >= echoTimeout/2: // It is cut off from the nodes.
		return true
	}
	return !h.healed() && time.Since(h.crowdedAt) > time.Second
}

func (h *health) countLastResort() {
	now := time.Now()
	if now.Sub(h.countedFrom) >= time.Second {
		h.lastResorts, h.countedFrom = 0, now
	}
	h.lastResorts++
	if h.lastResorts > crowdReads {
		h.crowdedAt = now
	}
}

func (h *health) healed() bool {
	latest := h.echoes[max(0, len(h.echoes)-healedAfter):]
	isNewAndLate := func(e echo) bool { return e.late() && time.Since(e.due.Add(e.took)) < echoTimeout } // One from before a cut says nothing.
	return time.Since(h.lastEcho) < silentAfter && len(latest) > 0 && !slices.ContainsFunc(latest, isNewAndLate)
}

// decide acts on the verdict. That rests on earlier echoes, and may come just after a fault has ended, so refusals begin only on later evidence.
func (h *health) decide() {
	switch judged := time.Since(h.lastJudged) < verdictLasts; {
	case judged && !h.out && h.laggedSince(h.firstJudged):
		h.out = true
		h.log.Warn("this gateway is far slower than the others, so it refuses reads: check its processors and its network")
	case !judged && h.out:
		h.out = false
		h.log.Info("this gateway serves reads again")
	}
}

// laggedSince reports whether the echoes that were due from some time on have been late from two nodes, or have stopped coming.
func (h *health) laggedSince(start time.Time) bool {
	var late shardmap.NodeID
	for _, e := range h.echoes {
		if e.due.Before(start) || !e.late() {
			continue
		}
		if late != 0 && late != e.node {
			return true
		}
		late = e.node
	}
	return min(time.Since(start), time.Since(h.lastEcho)) >= silentAfter
}

// announce adds the headers by which clients choose a gateway.
func (h *health) announce(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h.slow() {
			w.Header().Set(api.SlowHeader, "true")
		}
		if r.URL.Path == "/healthz" {
			w.Header().Set(api.DelayHeader, strconv.FormatFloat(h.delay().Seconds()*1000, 'f', 1, 64)+"ms")
		}
		next.ServeHTTP(w, r)
	})
}
