package term

import (
	"bytes"
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// runBytes of lines take about a millisecond to format.
const runBytes = 128 << 10

// Parallel formats a Printer's lines on all processors, and writes them in order.
// It is for one goroutine, which must Close it before using the Printer again.
type Parallel struct {
	filling *lineRun
	// A run goes from idle to filling, then to queued, and back once it is written.
	idle, queued chan *lineRun
	failure      atomic.Pointer[error]
	writing      sync.WaitGroup
}

// lineRun is some lines that one goroutine formats.
type lineRun struct {
	raw       []byte
	printer   *Printer // writes to text
	text      bytes.Buffer
	formatted chan error
}

// Parallel starts one.
func (p *Printer) Parallel() *Parallel {
	runs := 2 * min(runtime.GOMAXPROCS(0), 16)
	if p.screen.Colour { // A terminal is slower than one processor, and the highlighter is for one goroutine.
		runs = 1
	}
	a := &Parallel{idle: make(chan *lineRun, runs), queued: make(chan *lineRun, runs)}
	for range runs {
		run, screen := &lineRun{formatted: make(chan error, 1)}, p.screen
		screen.Writer = &run.text
		run.printer = NewPrinter(screen, p.Options)
		run.printer.started = true
		a.idle <- run
	}
	if p.Format == CSV {
		p.csvHeader(p.csvColumns())
	}
	a.writing.Go(func() { a.write(p) })
	return a
}

func (a *Parallel) write(p *Printer) {
	for run := range a.queued {
		formatErr := <-run.formatted
		if a.err() == nil {
			_, writeErr := run.text.WriteTo(p.out)
			if err := cmp.Or(writeErr, p.Flush(), formatErr); err != nil {
				a.failure.Store(&err)
			}
		}
		run.raw = run.raw[:0]
		run.text.Reset()
		a.idle <- run
	}
}

// Line is Printer.Line. Its error may be an earlier line's. Unless more is set, the line is written without waiting for others.
func (a *Parallel) Line(raw []byte, more bool) error {
	if a.filling == nil {
		a.filling = <-a.idle
	}
	a.filling.raw = append(append(a.filling.raw, raw...), '\n')
	if !more || len(a.filling.raw) >= runBytes {
		a.queue()
	}
	return a.err()
}

func (a *Parallel) queue() {
	run := a.filling
	a.filling = nil
	go func() { run.formatted <- cmp.Or(run.format(), run.printer.Flush()) }()
	a.queued <- run
}

func (r *lineRun) format() error {
	for raw := range bytes.Lines(r.raw) {
		if err := r.printer.Line(raw[:len(raw)-1]); err != nil {
			return err
		}
	}
	return nil
}

// Close waits until every line has been written.
func (a *Parallel) Close() error {
	if a.filling != nil {
		a.queue()
	}
	close(a.queued)
	a.writing.Wait()
	return a.err()
}

func (a *Parallel) err() error {
	if err := a.failure.Load(); err != nil {
		return *err
	}
	return nil
}
