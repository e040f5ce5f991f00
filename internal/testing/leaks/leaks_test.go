package leaks

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestTheRuntimesOwnWorkIsNoLeak(t *testing.T) {
	for name, whenCollected := range map[string]func(*[64]byte, func()){
		"runtime.runCleanups":   func(p *[64]byte, work func()) { runtime.AddCleanup(p, func(struct{}) { work() }, struct{}{}) },
		"runtime.runFinalizers": func(p *[64]byte, work func()) { runtime.SetFinalizer(p, func(*[64]byte) { work() }) },
	} {
		t.Run(name, func(t *testing.T) {
			before := goleak.IgnoreCurrent()
			started, finish := make(chan struct{}), make(chan struct{})
			defer close(finish)
			whenCollected(new([64]byte), func() {
				close(started)
				<-finish
			})
			collectUntil(started)

			if err := goleak.Find(append(runtimesOwn, before)...); err != nil {
				t.Errorf("taken for a leak: %v", err)
			}
		})
	}
}

func collectUntil(done <-chan struct{}) {
	for {
		runtime.GC()
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func TestAGoroutineThatIsLeftIsALeak(t *testing.T) {
	finish := make(chan struct{})
	defer close(finish)
	go func() { <-finish }()

	if err := goleak.Find(runtimesOwn...); err == nil || !strings.Contains(err.Error(), t.Name()) {
		t.Errorf("got %v, want this test's goroutine", err)
	}
}
