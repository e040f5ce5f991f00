package ship

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clustersettings "github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// withSettings gives the rig a gateway whose settings can be changed.
func (r *rig) withSettings() (apply func(text string)) {
	var layout atomic.Pointer[shardmap.Map]
	layout.Store(new(shardmap.Map))
	apply = func(text string) {
		file, err := clustersettings.ParseFile(text)
		r.must(err)
		next, err := file.Apply(layout.Load().Settings, time.Now().UnixNano())
		r.must(err)
		layout.Store(&shardmap.Map{Settings: next})
	}
	gateway := intake.New(intake.Config{Writer: r.store, Map: layout.Load, ClusterID: func() string { return "c" }})
	r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
		gateway.ServeHTTP(w, request)
		return true
	}))
	return apply
}

// limitNoise sends lines with the word noise to a dataset whose quota ends with the first request.
func (r *rig) limitNoise() (lift func()) {
	apply := r.withSettings()
	apply("datasets: {noisy: {quota: 1kB/d}}\nrules: [{match: noise, dataset: noisy}]")
	return func() { apply("datasets: {noisy: {}}") }
}

func noiseLines(lines int) (messages []string) {
	for range lines {
		messages = append(messages, "noise "+rand.Text()+rand.Text()+rand.Text())
	}
	return messages
}

func (r *rig) awaitStored(message string) {
	r.t.Helper()
	r.eventually(message+" is stored", func() bool { return slices.Contains(r.store.Messages(), message) })
}

// runInBackground returns a function that stops the run, whatever it leaves waiting.
func (r *rig) runInBackground() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	config := r.config
	running.Go(func() { _, _ = Run(ctx, config) })
	stop = func() { cancel(); running.Wait() }
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) outboxBytes() (bytes int64) {
	requests, _ := filepath.Glob(filepath.Join(r.config.StateDir, "*.request"))
	for _, path := range requests {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// checkEach is check for each kind of line by itself, since two datasets' lines have no order.
func (r *rig) checkEach(words ...string) {
	r.t.Helper()
	for _, word := range words {
		other := func(message string) bool { return !strings.HasPrefix(message, word) }
		if got, want := slices.DeleteFunc(r.store.Messages(), other), slices.DeleteFunc(slices.Clone(r.written), other); !slices.Equal(got, want) {
			r.t.Errorf("%d lines with %q are stored, for %d, or they are out of order", len(got), word, len(want))
		}
	}
}

func TestAFloodOverItsQuotaHoldsUpNoOtherFile(t *testing.T) {
	t.Parallel()
	r := newRig(t, "flood.log", "quiet.log")
	lift := r.limitNoise()
	r.log("flood.log", noiseLines(10)...)
	r.log("quiet.log", "quiet")
	r.ship()

	r.config.Follow, r.config.OutboxBytes, r.config.grace = true, 1<<20, time.Millisecond
	r.log("flood.log", slices.Concat([]string{"among the flood"}, noiseLines(60_000))...)
	for run := range 3 { // Each has to learn again what is withheld.
		stop := r.runInBackground()
		r.eventually("the outbox is full", func() bool { return r.outboxBytes() >= r.config.OutboxBytes })
		for i := range 2 {
			r.log("quiet.log", fmt.Sprint("quiet ", run, i))
			r.awaitStored(fmt.Sprint("quiet ", run, i))
		}
		stop()
	}
	r.awaitStored("among the flood")
	if stored, waiting := len(r.store.Messages()), r.outboxBytes(); stored != 18 || waiting > 3<<20 || !r.noticed("noisy is over its quota") {
		t.Errorf("%d lines are stored, %d bytes wait, and the notices are %q", stored, waiting, r.notices)
	}
	r.runInBackground()
	lift()
	r.await()
	r.checkEach("noise", "quiet", "among")
}

func TestAnImportGoesOnPastAFileThatIsOverItsQuota(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log", "b.log")
	lift := r.limitNoise()
	r.log("a.log", noiseLines(10)...)
	r.log("b.log", "quiet")
	r.ship()

	r.config.OutboxBytes = 1 << 20
	r.log("a.log", noiseLines(60_000)...)
	r.log("b.log", "quiet again")
	r.runInBackground()
	r.awaitStored("quiet again")
	lift()
	r.await()
	r.checkEach("noise", "quiet")
}
