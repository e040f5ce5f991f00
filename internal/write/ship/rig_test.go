package ship

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/short"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// rig is a directory of logs, and a gateway in front of a store in memory.
type rig struct {
	t      *testing.T
	dir    string
	store  *intaketest.Store
	config Config
	// proxy, if set, sees each request first, and reports whether it has answered.
	proxy atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	url   string
	// prepare, if set, sees the tracker of each stepper first.
	prepare func(*tracker)

	mu      sync.Mutex
	notices []string
	written []string
}

func newRig(t *testing.T, inputs ...string) *rig {
	r := &rig{t: t, dir: t.TempDir(), store: new(intaketest.Store)}
	gateway := intake.New(intake.Config{Writer: r.store, ClusterID: func() string { return "c" }})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if proxy := r.proxy.Load(); proxy == nil || !(*proxy)(w, request) {
			gateway.ServeHTTP(w, request)
		}
	}))
	r.url = server.URL
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	r.must(err)
	t.Cleanup(c.Close)
	r.config = Config{Client: c, StateDir: t.TempDir(), Join: true, Notice: func(text string) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.notices = append(r.notices, text)
	}}
	for _, input := range inputs {
		r.config.Inputs = append(r.config.Inputs, r.path(input))
	}
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) appendText(name, text string) {
	f, err := os.OpenFile(r.path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.must(err)
	_, err = f.WriteString(text)
	r.must(err)
	r.must(f.Close())
}

// tied is a line whose timestamp all others share, so that only IDs give the order.
func tied(message string) string { return `{"time":1799143200,"message":"` + message + "\"}\n" }

// log appends lines that must end up stored, in this order.
func (r *rig) log(name string, messages ...string) {
	var text strings.Builder
	for _, message := range messages {
		text.WriteString(tied(message))
	}
	r.appendText(name, text.String())
	r.written = append(r.written, messages...)
}

func (r *rig) read(name string) []byte {
	data, err := os.ReadFile(r.path(name))
	r.must(err)
	return data
}

func (r *rig) rename(from, to string) { r.must(os.Rename(r.path(from), r.path(to))) }
func (r *rig) copy(from, to string)   { r.must(os.WriteFile(r.path(to), r.read(from), 0o600)) }
func (r *rig) truncate(name string)   { r.must(os.Truncate(r.path(name), 0)) }
func (r *rig) remove(name string)     { r.must(os.Remove(r.path(name))) }

func gzipped(data []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write(data)
	w.Close()
	return b.Bytes()
}

// gzip does what the command does, which keeps the time of modification.
func (r *rig) gzip(name string) {
	info, err := os.Stat(r.path(name))
	r.must(err)
	r.must(os.WriteFile(r.path(name+".gz"), gzipped(r.read(name)), 0o600))
	r.must(os.Chtimes(r.path(name+".gz"), info.ModTime(), info.ModTime()))
	r.remove(name)
}

// tick waits until any file would get a time that is later than the call. Files are
// stamped by a coarse clock, which on a busy machine can lag by any amount.
func tick() {
	called := time.Now()
	time.Sleep(15 * time.Millisecond)
	for !fileClock().After(called) {
		time.Sleep(time.Millisecond)
	}
}

// Tick is tick for the tests outside the package.
var Tick = tick

// fileClock returns the time that a new file gets.
func fileClock() time.Time {
	f, err := os.CreateTemp("", "clock")
	if err != nil {
		panic(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err := errors.Join(err, os.Remove(f.Name())); err != nil {
		panic(err)
	}
	return info.ModTime()
}

// clock returns a quicker tick, which waits only until a file's time has changed.
func (r *rig) clock() (tick func()) {
	path := filepath.Join(r.t.TempDir(), "clock")
	now := func() time.Time {
		r.must(os.WriteFile(path, nil, 0o600))
		info, err := os.Stat(path)
		r.must(err)
		return info.ModTime()
	}
	return func() {
		for start := now(); !now().After(start); {
			time.Sleep(time.Millisecond)
		}
	}
}

// reserveInode keeps a file's inode from going to another file, which would happen only by chance.
func (r *rig) reserveInode(name string) {
	f, err := os.Open(r.path(name))
	r.must(err)
	r.t.Cleanup(func() { f.Close() })
}

var firstSeed = flag.Uint64("seed", 0, "the first seed of the random tests")

// seeds returns the seeds of some trials, or of an eighth of them under -short.
func seeds(trials int) iter.Seq[uint64] {
	trials = short.Trials(trials)
	return func(yield func(uint64) bool) {
		for n := 0; n < trials && yield(*firstSeed+uint64(n)); n++ {
		}
	}
}

// ship runs once, to the end.
func (r *rig) ship() {
	r.t.Helper()
	_, err := Run(r.t.Context(), r.config)
	if err != nil {
		r.t.Fatalf("%v, with notices %q", err, r.notices)
	}
}

// failsOnce runs twice. Only the first run may fail, and only for a file that it cannot find.
func (r *rig) failsOnce(want bool) {
	r.t.Helper()
	if _, err := Run(r.t.Context(), r.config); (err != nil) != want || want && !r.noticed("no copy was found") {
		r.t.Errorf("%v, with notices %q", err, r.notices)
	}
	r.ship()
}

// sendOutbox runs without looking at any file.
func (r *rig) sendOutbox() {
	config := r.config
	config.Inputs, config.Stdin = []string{"-"}, strings.NewReader("")
	_, err := Run(r.t.Context(), config)
	r.must(err)
}

// hasWaitingRequest reports whether an outbox has a request that has not been acknowledged.
func (r *rig) hasWaitingRequest() (found bool) {
	_ = filepath.WalkDir(r.config.StateDir, func(path string, _ os.DirEntry, _ error) error {
		_, err := fmt.Sscanf(filepath.Base(path), requestName, new(uint64))
		found = found || err == nil
		return nil
	})
	return found
}

// follow runs until stop is called. The run must succeed, unless it truly leaves a request waiting, and says so.
func (r *rig) follow() (stop func()) {
	config := r.config
	config.Follow = true
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		_, err := Run(ctx, config)
		if err != nil && (err.Error() != "stopped before the end: run the same command to go on" || !r.hasWaitingRequest()) {
			r.t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) eventually(what string, check func() bool) {
	r.t.Helper()
	for start := time.Now(); !check(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			r.t.Fatalf("never happened: %s; stored %.20q", what, r.store.Messages())
		}
	}
}

func (r *rig) await() {
	r.t.Helper()
	r.eventually("every line is stored", func() bool { return len(r.store.Messages()) >= len(r.written) })
}

func (r *rig) noticed(text string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.notices, func(n string) bool { return strings.Contains(n, text) })
}

func (r *rig) check() {
	r.t.Helper()
	if got := r.store.Messages(); !slices.Equal(got, r.written) {
		r.t.Fatalf("stored %.12q\n  want %.12q\nnotices: %q", got, r.written, r.notices)
	}
}

// stepper runs a following shipper one poll at a time, so that a test decides
// exactly what it sees of a rotation.
type stepper struct {
	*rig
	s *shipper
}

func (r *rig) start() *stepper {
	config := r.config
	config.Follow = true
	s := newShipper(config)
	r.must(s.open(config.StateDir, config.Inputs))
	r.t.Cleanup(s.tracker.close)
	s.tracker.patience = time.Hour // the test may stall between the steps of a rotation
	if r.prepare != nil {
		r.prepare(s.tracker)
	}
	return &stepper{r, s}
}

func (p *stepper) scan() { p.must(p.s.tracker.scan()) }

func (p *stepper) readAll() {
	for more := true; more; {
		var err error
		more, err = p.s.tracker.readRound(func([]line.Field) bool { return true })
		p.must(err)
	}
}

// poll scans, reads and commits. Sending is left to a later run.
func (p *stepper) poll() {
	p.scan()
	p.readAll()
	p.must(p.s.batch.commit())
}

// pipeToStdin makes a new pipe the only input. The caller closes its writer.
func (r *rig) pipeToStdin() (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	r.must(err)
	r.t.Cleanup(func() { _ = reader.Close() })
	r.config.Inputs, r.config.Stdin = []string{"-"}, reader
	return reader, writer
}
