package gosched

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestYieldLetsAReaderOfTheNetworkRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	defer out.Close()
	var read atomic.Int32
	go func() {
		for token := make([]byte, 1); ; read.Add(1) {
			if _, err := in.Read(token); err != nil {
				return
			}
		}
	}()
	// A stall of one of the runtime's threads can spoil a round. A fault in Yield spoils them all.
	const rounds, writes = 5, 200
	var yields [rounds]int
	written := int32(0)
	for round := range rounds {
		for range writes {
			if _, err := out.Write([]byte{0}); err != nil {
				t.Fatal(err)
			}
			for written++; read.Load() < written; yields[round]++ {
				Yield()
			}
		}
		if yields[round] <= 5*writes { // Without a poll, each write would take thousands.
			return
		}
	}
	t.Errorf("rounds of %d writes took %v yields to be read", writes, yields)
}

// BenchmarkYield reports the time that a yield takes from a millisecond of work. Run it with -cpu 1,2.
func BenchmarkYield(b *testing.B) {
	var lost atomic.Int64
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			for start := time.Now(); time.Since(start) < time.Millisecond; {
			}
			start := time.Now()
			Yield()
			lost.Add(int64(time.Since(start)))
		}
	})
	b.ReportMetric(float64(lost.Load())/float64(b.N), "ns/op")
}

// BenchmarkGiveWay reports the share of the turns that work which gives way gets. Run it with -cpu 1.
func BenchmarkGiveWay(b *testing.B) {
	work := func() {
		for start := time.Now(); time.Since(start) < time.Millisecond; {
		}
	}
	var turns atomic.Int64
	var stop atomic.Bool
	var background sync.WaitGroup
	background.Go(func() {
		for ; !stop.Load(); turns.Add(1) {
			work()
			GiveWay()
		}
	})
	for b.Loop() {
		work()
		Yield()
	}
	stop.Store(true)
	background.Wait()
	b.ReportMetric(100*float64(turns.Load())/float64(turns.Load()+int64(b.N)), "%")
}
