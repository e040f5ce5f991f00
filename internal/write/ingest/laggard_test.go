package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// steadyWaits sends a batch at each tick for a minute, which nodes 1 and 2 take with
// ease. It returns how long each batch waited, shortest first.
func (f *flood) steadyWaits(third func()) (waits []time.Duration) {
	const batches = int(time.Minute / TickEvery)
	started := 0
	f.run(time.Minute+20*time.Second, func() {
		third()
		if started == batches {
			return
		}
		started++
		began := f.now
		b := &line.Batch{Lines: 1, Payload: make([]byte, windowBytes/perWindow)}
		f.router.Start(began, began+20*time.Second, b, func(error) { waits = append(waits, f.now-began) })
	})
	slices.Sort(waits)
	return waits
}

func TestASlowReplicaCostsNoMoreThanASilentOne(t *testing.T) {
	// Each confirms a window's worth at a time, and so under half of what is sent.
	everyFsync := func(f *flood) {
		if f.now%(400*time.Millisecond) == 0 {
			f.confirm(3, perWindow)
		}
	}
	silent := newFlood(t, 0).steadyWaits(func() {})
	for name, third := range map[string]func(*flood){
		"says nothing":         everyFsync,
		"sends pacing notices": func(f *flood) { f.notice(); everyFsync(f) },
		"never stops pacing":   (*flood).notice,
		"blames its disk":      func(f *flood) { f.slowDisk(3); f.notice(); everyFsync(f) },
	} {
		f := newFlood(t, 0)
		waits := f.steadyWaits(func() { third(f) })
		p99, worst := len(silent)*99/100, len(silent)-1
		if waits[p99] > silent[p99] || waits[worst] > stuckAfter {
			t.Errorf("beside a replica that %s, p99 is %v and the worst %v; beside a silent one, %v and %v",
				name, waits[p99], waits[worst], silent[p99], silent[worst])
		}
	}
}

func (f *flood) slowDisk(node shardmap.NodeID) {
	f.router.Reply(f.now, node, 0, &msg.Throttled{SlowDisk: true})
}

func TestASlowDiskIsLeftBehindEvenInAFlood(t *testing.T) {
	f := newFlood(t, 2000)
	f.overload(200*TickEvery, [4]int{0, 2, 2, 0}, func() { f.slowDisk(3); f.notice() })
	if f.saved != 400 {
		t.Errorf("%d are saved, and two nodes could take 400", f.saved)
	}
}

func TestSlowDisksAreWaitedForWhenOneIsNeeded(t *testing.T) {
	f := newFlood(t, 2000)
	f.overload(200*TickEvery, [4]int{0, 1000, 1, 1}, func() { f.slowDisk(2); f.slowDisk(3) })
	if f.sent[1] > 200+2*perWindow {
		t.Errorf("the nodes were sent %v", f.sent[1:])
	}
}

func TestTheOneGoodDiskIsSparedWhatCannotBeSaved(t *testing.T) {
	f := newFlood(t, 1)
	refuse := func(node shardmap.NodeID) {
		owed := f.owed[node]
		f.owed[node] = nil
		for _, id := range owed {
			f.router.Reply(f.now, node, id, &msg.Refuse{Reason: msg.ReasonDisk})
		}
	}
	full := func() { refuse(2); refuse(3) }
	f.overload(time.Second, [4]int{1: 1000}, full)
	f.router.Start(f.now, f.now+20*time.Second, &line.Batch{Lines: 1}, func(error) { f.saved++ })
	f.overload(time.Second, [4]int{1: 1000}, full)
	if f.sent[1] != 1 {
		t.Fatalf("the good disk was sent %d batches", f.sent[1])
	}
	f.run(time.Second, func() { refuse(3) })
	if f.saved != 2 {
		t.Fatalf("%d are saved, once a second disk has room", f.saved)
	}
}
