package serve

import (
	"runtime"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/machine"
)

func TestATurnIsChargedForWorkAndNotForSleep(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	turn := newTurn()
	if _, known := machine.ThreadCPU(); !known {
		t.Skip("the system does not tell a thread's processor time")
	}
	const work, sleep = time.Millisecond, 50 * time.Millisecond
	for cpu := turn.threadCPU; cpu < turn.threadCPU+work; {
		cpu, _ = machine.ThreadCPU()
	}
	time.Sleep(sleep)
	if now, cpu := turn.end(); cpu < work || cpu > now.Sub(turn.began)-sleep/2 {
		t.Errorf("a turn of %v was charged %v", now.Sub(turn.began), cpu)
	}
}

func BenchmarkTurn(b *testing.B) {
	for b.Loop() {
		newTurn().end()
	}
}
