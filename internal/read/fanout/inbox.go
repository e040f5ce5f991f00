package fanout

import (
	"sync"

	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// event is a reply, a broken path, or the end of a remote's round.
type event struct {
	reply  msg.Reply
	broken *path
	remote *remoteEvent
	at     scatter.Time
	// relay is set if the reply came through one.
	relay      *scatter.Node
	relayTimes msg.RelayTimes
}

// inbox carries events from the connections' readers to one search. Credit
// bounds it. The search says how many events are worth a wake-up, so that 600
// replies cost it a few dozen.
type inbox struct {
	wake chan struct{}

	mu sync.Mutex
	// search is the ID of the search that now uses the inbox, since inboxes are reused.
	search uint64
	events []event
	wakeAt int // 0 while the search is awake
}

// assign empties the inbox, and makes it take only that search's events.
func (in *inbox) assign(search uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	clear(in.events)
	in.search, in.events = search, in.events[:0]
}

func (in *inbox) put(search uint64, e event, urgent bool) {
	in.mu.Lock()
	if in.search != search {
		in.mu.Unlock()
		return
	}
	in.events = append(in.events, e)
	wake := in.wakeAt > 0 && (urgent || len(in.events) >= in.wakeAt)
	if wake {
		in.wakeAt = 0
	}
	in.mu.Unlock()
	if wake {
		select {
		case in.wake <- struct{}{}:
		default:
		}
	}
}

// take returns the events so far, and keeps spent for the next ones.
func (in *inbox) take(spent []event) []event {
	clear(spent)
	in.mu.Lock()
	defer in.mu.Unlock()
	events := in.events
	in.events, in.wakeAt = spent[:0], 0
	return events
}

// arm asks for a wake-up after n events. It reports false if some have come already.
func (in *inbox) arm(n int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.events) > 0 {
		return false
	}
	in.wakeAt = n
	return true
}
