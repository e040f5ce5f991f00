package admit

import "time"

const (
	// The window's size is in whole searches, each of which is one request a shard.
	minSearches, firstSearches, maxSearches = 2, 32, 128
	// However quick the searches, a gateway has one reply on its way for each requestBytes of its pool, or leastMaxRequests if that is more.
	requestBytes, leastMaxRequests = 5 << 10, 32768
	// targetTime is the running time from which a search counts as slow.
	targetTime = 250 * time.Millisecond
	// From dangerTime, searches are about to miss their deadlines, so even a window that is not full is too large.
	dangerTime = 4 * targetTime
	// A search's requests count for minHold, or for maxHold while most searches are slow.
	minHold, maxHold = 2 * targetTime, 8 * targetTime
)

// window bounds the open shard requests, as TCP's does packets. While it is full, it grows
// by one search for each window of quick ones, and shrinks by a share if most are slow.
// A queue anywhere on the way adds to their running time. A slow minority, such as searches
// over days, is no sign of one. The window guards the gateway and the network, which report no backlog.
type window struct {
	searches    float64
	shards      int
	maxRequests int
	open        int     // the requests that count against the window
	slowShare   float64 // a moving average over the last searches
	shrunk      Time
}

func (w *window) most() float64 {
	return max(min(float64(w.maxRequests)/float64(w.shards), maxSearches), minSearches)
}

// size is in shard requests.
func (w *window) size() int { return int(min(w.searches, w.most())) * w.shards }

// hasRoom reports whether a search may start. An overdraft doubles the window, which covers its largest shrink.
func (w *window) hasRoom(overdraft bool) bool {
	return w.open < w.size() || overdraft && w.open < min(2*w.size(), w.mostOverdrawn())
}

// mostOverdrawn is the number of open requests from which no search starts.
func (w *window) mostOverdrawn() int { return w.maxRequests + w.maxRequests/8 }

// limiting reports whether one more search would fill the window.
func (w *window) limiting() bool { return w.open+w.shards >= w.size() }

func (w *window) overloaded() bool { return w.slowShare > 0.5 }

// holdTime is how long a search's requests count. In overload a late shard is most likely at
// work. Were its requests to stop counting, the window would limit nothing, and every answer be partial.
func (w *window) holdTime() time.Duration {
	if w.overloaded() {
		return maxHold
	}
	return minHold
}

// observe takes a search's running time, or as much of it as has passed.
func (w *window) observe(now Time, ran time.Duration) {
	const weight = 1.0 / 8
	w.slowShare *= 1 - weight
	if ran < targetTime {
		w.grow(now)
		return
	}
	w.slowShare += weight
	if w.overloaded() && (w.limiting() || ran >= dangerTime) {
		w.shrink(now, min(max(float64(targetTime)/float64(ran), 0.5), 0.9))
	}
}

// shrink acts once for the searches that end together, since they all report the same queue.
func (w *window) shrink(now Time, share float64) {
	if now-w.shrunk > targetTime {
		w.searches = max(min(w.searches, w.most(), float64(w.open)/float64(w.shards)+1)*share, minSearches)
		w.shrunk = now
	}
}

func (w *window) grow(now Time) {
	const calmShare = 0.25
	switch {
	case w.searches < firstSearches && w.slowShare < calmShare: // An overload has passed.
		w.searches++
	case w.limiting():
		w.searches = min(w.searches+1/w.searches, w.most())
	}
}
