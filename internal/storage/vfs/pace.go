package vfs

import (
	"sync"
	"time"
)

const (
	// SlowSync is the time from which an fsync counts as slow. Loaded spinning disks stay under it.
	SlowSync = 200 * time.Millisecond

	// A verdict changes after so many syncs in a row have gone against it, over at
	// least so long. One hiccup delays several files' syncs at once.
	syncsToChange = 3
	timeToChange  = time.Second
)

// SyncPace judges from a disk's fsyncs whether it is slow. The zero value is
// ready to use, and safe for concurrent use.
type SyncPace struct {
	mu      sync.Mutex
	slow    bool
	last    time.Duration
	against int       // the syncs in a row that have gone against the verdict
	since   time.Time // when the first of those ended
}

// Note takes a sync that has ended now.
func (p *SyncPace) Note(now time.Time, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = took
	if (took >= SlowSync) == p.slow {
		p.against = 0
		return
	}
	if p.against == 0 {
		p.since = now
	}
	p.against++
	if p.against >= syncsToChange && now.Sub(p.since) >= timeToChange {
		p.slow, p.against = !p.slow, 0
	}
}

// Slow returns the verdict.
func (p *SyncPace) Slow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slow
}

// Last returns how long the latest sync took.
func (p *SyncPace) Last() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// WantsProbe reports whether the disk is slow or may be. An idle disk then needs
// a sync now and then, or the verdict would never change.
func (p *SyncPace) WantsProbe() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slow || p.against > 0
}

// Timed returns files, with each sync of a file noted in p.
func (p *SyncPace) Timed(files FS) FS {
	return writers{files, func(f File, _ string) File { return timedFile{f, p} }}
}

type timedFile struct {
	File
	pace *SyncPace
}

func (f timedFile) Sync() error {
	start := time.Now()
	err := f.File.Sync()
	if err == nil {
		f.pace.Note(time.Now(), time.Since(start))
	}
	return err
}

// writers wraps each file that is opened for writing.
type writers struct {
	FS
	wrap func(f File, path string) File
}

func (w writers) Create(path string) (File, error) { return w.open(w.FS.Create, path) }
func (w writers) Edit(path string) (File, error)   { return w.open(w.FS.Edit, path) }

func (w writers) open(open func(string) (File, error), path string) (File, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return w.wrap(f, path), nil
}
