package intake

import (
	"cmp"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// Rules can send one request's lines to several datasets, of which some are over their quotas. No line may be dropped, so
// either a quota or the other datasets must give way, and the sender decides which:
//
//	our own protocol   the other lines are saved at once, and the request waits for the rest. Its sender can set it aside, as ship does
//	other shippers     they send in order, and discard a request after some refusals. So one that uses several datasets is not held
//	                   while one that it still uses has room. Its requests need not mix them, since they share one queue
//
// journal/ingest/quotas-of-mixed-requests.md has the other options.

const (
	// habitsLast is how long a sender is known to use a dataset.
	habitsLast = time.Hour
	// A dataset excuses its sender from the others' quotas for firstExcuse after a line. That doubles with each
	// excuseStep in which it has lines, up to habitsLast. So a stray line counts for little, and a slow, steady trickle in full.
	firstExcuse, excuseStep = 2 * time.Minute, time.Minute
	// habitsGeneration bounds the senders that are known.
	habitsGeneration = 1 << 14
	// peekEvery is how often a sender of an exhausted dataset has a request read at once, to see whether it has lines for others.
	peekEvery = 30 * time.Second
)

// habits is where the rules have lately sent one sender's lines. It is safe for concurrent use.
type habits struct {
	mu       sync.Mutex
	used     map[string]use // by dataset
	peekedAt time.Time
}

// use is how one sender has used one dataset.
type use struct {
	at, grewAt time.Time
	excuse     time.Duration
}

// note records the datasets of one request.
func (h *habits) note(datasets []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.used == nil {
		h.used = map[string]use{}
	}
	now := time.Now()
	for _, dataset := range datasets {
		u := h.used[dataset]
		if now.Sub(u.at) >= habitsLast {
			u.excuse, u.grewAt = firstExcuse, now
		} else if now.Sub(u.grewAt) >= excuseStep {
			u.excuse, u.grewAt = min(2*u.excuse, habitsLast), now
		}
		u.at = now
		h.used[dataset] = u
	}
}

// recent returns the datasets in use, and those of them whose next lines are expected behind the sender's lines for others.
func (h *habits) recent() (datasets, behind []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.used, func(_ string, u use) bool { return time.Since(u.at) >= habitsLast })
	for dataset, u := range h.used {
		datasets = append(datasets, dataset)
		if len(h.used) > 1 && time.Since(u.at) < u.excuse {
			behind = append(behind, dataset)
		}
	}
	return datasets, behind
}

// mayUseOthers reports whether a request should be read although the sender's own dataset is over its quota.
func (h *habits) mayUseOthers(own string) bool {
	if datasets, _ := h.recent(); len(datasets) > 1 || len(datasets) == 1 && datasets[0] != own {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	due := time.Since(h.peekedAt) >= peekEvery
	if due {
		h.peekedAt = time.Now()
	}
	return due
}

// senderHabits has those of the senders over HTTP.
type senderHabits struct {
	mu    sync.Mutex
	known generations[uint64, *habits]
}

func (all *senderHabits) of(r *http.Request, j *job) *habits {
	key := xxh3.Hash(appendTexts(nil, j.sender, j.origin, j.protocol, j.named.parameter, j.named.header, r.UserAgent()))
	all.mu.Lock()
	defer all.mu.Unlock()
	all.known.age(habitsGeneration, habitsLast)
	h := all.known.maps[0][key]
	if h == nil {
		h = cmp.Or(all.known.maps[1][key], new(habits))
		all.known.newer()[key] = h
	}
	return h
}
