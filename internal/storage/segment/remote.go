package segment

import (
	"errors"
	"io"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// Download is a read of an object store that is under way. A file whose bytes have yet to arrive returns one as its error.
type Download struct {
	Done chan struct{}
	// Err may be read once Done is closed.
	Err error
}

func (*Download) Error() string { return "the bytes are being downloaded" }

// Awaiting calls read until it needs no further Download. w, which may be nil, lets other work have the processor meanwhile.
func Awaiting(w Worker, read func() error) error {
	for {
		err := read()
		download, waits := errors.AsType[*Download](err)
		if !waits {
			return err
		}
		if err := download.await(w); err != nil {
			return err
		}
		if download.Err != nil {
			return download.Err
		}
	}
}

func (d *Download) await(w Worker) error {
	switch w := w.(type) {
	case nil:
		<-d.Done
		return nil
	case Scheduler:
		return w.Await(d.Done)
	default:
		return w.WaitForDisk(func() { <-d.Done })
	}
}

// Remote is a source for a Union, which opens it only once a search gets there. Nothing else may use it as a Source.
type Remote struct {
	Source
	// Summary needs only its lines, times and datasets.
	Summary Info
	// Open returns a segment whose file may give a Download. Its positions are its own, so it comes with its own mask.
	Open func(Worker) (Segment, *Mask, error)
	// Erased lists the deletes of which the segment has no line.
	Erased []deletion.ID
}

// Info implements Source.
func (r *Remote) Info() *Info { return &r.Summary }

func (r *Remote) onWorker(w Worker) Source {
	opened, mask, err := r.Open(w)
	if err != nil {
		return unopened{r, err}
	}
	return foreign{Waiting(opened, w), mask, r.Erased}
}

// Waiting returns a source whose methods, all but Find, wait for each Download of a segment in the present format.
func Waiting(s Segment, w Worker) Source {
	file := s.(segment).file
	return source{new(file.Through(waitingReader{file.Reader(), w}, false))}
}

type waitingReader struct {
	file   io.ReaderAt
	worker Worker
}

func (r waitingReader) ReadAt(p []byte, offset int64) (n int, err error) {
	err = Awaiting(r.worker, func() (err error) {
		n, err = r.file.ReadAt(p, offset)
		return err
	})
	return n, err
}

// foreign is a source that is no part of the log which a search's mask and deletes go by.
type foreign struct {
	Source
	mask   *Mask
	erased []deletion.ID
}

func (f foreign) adapt(p *Plan) *Plan { return p.Hiding(p.hidden.InArchive(f.erased)).Masking(f.mask) }

func (f foreign) Scan(p *Plan, r Range, descending bool) Scanner {
	return f.Source.Scan(f.adapt(p), r, descending)
}

func (f foreign) Count(p *Plan, from, to int64, c *Counts) Counter {
	return f.Source.Count(f.adapt(p), from, to, c)
}

func (f foreign) Fields(from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter {
	visible.Hidden = visible.Hidden.InArchive(f.erased)
	return f.Source.Fields(from, to, visible, pause, names)
}

// unopened is a source whose every search fails.
type unopened struct {
	Source
	err error
}

func (u unopened) Scan(*Plan, Range, bool) Scanner { return &unionScanner{err: u.err} }

func (u unopened) Count(*Plan, int64, int64, *Counts) Counter { return oneStep(u.fail) }

func (u unopened) Fields(int64, int64, Visible, query.Pause, *nameset.Set) Counter {
	return oneStep(u.fail)
}

func (u unopened) fail() error { return u.err }
