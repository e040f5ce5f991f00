package member

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"
)

const profileTime = 10 * time.Second

// profileOnSignal writes profiles into the member's directory on SIGUSR1. No
// port serves them, so only the process's owner can ask.
func (e *Env) profileOnSignal() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
				e.Log.Info("profiled", "dir", e.Dir, "error", e.writeProfiles(ctx))
			}
		}
	})
	return func() {
		signal.Stop(signals)
		cancel()
		wg.Wait()
	}
}

func (e *Env) writeProfiles(ctx context.Context) error {
	var cpu, heap, goroutines bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(profileTime):
	}
	pprof.StopCPUProfile()
	return errors.Join(
		pprof.Lookup("heap").WriteTo(&heap, 0),
		pprof.Lookup("goroutine").WriteTo(&goroutines, 0),
		os.WriteFile(filepath.Join(e.Dir, "cpu.pprof"), cpu.Bytes(), 0o600),
		os.WriteFile(filepath.Join(e.Dir, "heap.pprof"), heap.Bytes(), 0o600),
		os.WriteFile(filepath.Join(e.Dir, "goroutine.pprof"), goroutines.Bytes(), 0o600))
}
