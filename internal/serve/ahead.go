package serve

import (
	"errors"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/segment/block"
)

// Finding a stream's lines is a tenth of its work, and rendering them the rest.
// So a stream that drains large frames gets an ahead: one goroutine finds runs
// of lines, and others render them, while the last frame is on its way.
const (
	// aheadAfterBytes is the credit from which that is worth the goroutines.
	aheadAfterBytes = 256 << 10
	// coresPerAhead limits a node's aheads, which run outside the workers' classes.
	coresPerAhead = 4
	// An ahead holds aheadRuns runs of about runBytes: two frames. It gives
	// up on lines so uneven that a run passes maxRunBytes.
	aheadRuns   = 16
	runBytes    = 192 << 10
	maxRunBytes = 1 << 20
	maxRunLines = 2048
	// It also gives up on a match that outlasts maxRunTime, which must take turns.
	maxRunTime = 20 * time.Millisecond
)

// errGaveUp means that the scan must be opened again, without an ahead. That
// one meets any real error in its turn, and reports it.
var errGaveUp = errors.New("reading ahead failed")

// run is some consecutive lines of a scan.
type run struct {
	keys      []line.Key
	pins      []segment.Pin
	watermark line.Key
	last      bool
	failed    bool

	rendered sync.WaitGroup
	text     []byte
	ends     []int // of each line in text
}

var runs = sync.Pool{New: func() any { return new(run) }}

// ahead takes over a scanner, and gives the same steps with rendered lines.
type ahead struct {
	scanner segment.Scanner
	broken  bool      // the scanner has failed
	began   time.Time // the search for the latest run
	runs    chan *run
	stop    chan struct{}
	wg      sync.WaitGroup
	places  chan struct{} // has one for each ahead on the node

	run  *run
	next int // in run; one past its lines once its watermark is given
	key  line.Key
}

// startAhead hands the scanner to an ahead, if the node has a place for one.
func (o *openScan) startAhead(places chan struct{}, shard line.ShardID) {
	select {
	case places <- struct{}{}:
	default:
		return
	}
	scanner, found, lineBytes := o.steps.(segment.Scanner), o.holdsMatch, o.lineBytes
	a := &ahead{scanner: scanner, places: places, runs: make(chan *run, aheadRuns), stop: make(chan struct{})}
	o.steps, o.holdsMatch, o.pause = a, false, a.pause
	a.wg.Go(func() {
		for more := true; more && !a.stopped(); found = false {
			r := runs.Get().(*run)
			a.began = time.Now()
			r.find(scanner, found, min(1+runBytes/lineBytes, maxRunLines))
			more, a.broken = !r.last && !r.failed, r.failed
			r.rendered.Add(1)
			a.wg.Go(func() { r.render(shard) })
			select {
			case a.runs <- r:
			case <-a.stop:
				return
			}
		}
	})
}

func (a *ahead) stopped() bool {
	select {
	case <-a.stop:
		return true
	default:
		return false
	}
}

func (a *ahead) pause() error {
	if time.Since(a.began) > maxRunTime {
		return errGaveUp
	}
	return nil
}

func (r *run) find(scanner segment.Scanner, found bool, lines int) {
	defer func() { r.failed = recover() != nil || r.failed }()
	r.keys, r.pins, r.last, r.failed = r.keys[:0], r.pins[:0], false, false
	for start := time.Now(); ; found = false {
		if !found {
			step, err := scanner.Next()
			if r.last, r.failed = step == segment.Done, err != nil; r.last || r.failed {
				return
			}
			found = step == segment.Found
		}
		if r.watermark = scanner.Key(); found {
			r.keys, r.pins = append(r.keys, r.watermark), append(r.pins, scanner.Pin())
		}
		if len(r.keys) == lines || (!found || len(r.keys)%linesPerLook == 0) && time.Since(start) >= stepTime {
			return
		}
	}
}

func (r *run) render(shard line.ShardID) {
	defer func() {
		r.failed = recover() != nil || r.failed
		clear(r.pins)
		r.rendered.Done()
	}()
	var (
		reader   block.Reader
		record   line.Record
		renderer Renderer
	)
	r.text, r.ends = r.text[:0], append(r.ends[:0], 0)
	for i := range r.pins {
		if len(r.text) > maxRunBytes || r.pins[i].Record(&reader, &record) != nil {
			r.failed = true
			return
		}
		r.text = renderer.Append(r.text, shard, r.keys[i].ID, &record)
		r.ends = append(r.ends, len(r.text))
	}
}

func (a *ahead) Next() (segment.Step, error) {
	if a.run == nil || a.next > len(a.run.keys) {
		if a.run != nil {
			runs.Put(a.run)
		}
		a.run, a.next = <-a.runs, 0
		a.run.rendered.Wait()
	}
	switch r := a.run; {
	case r.failed:
		return segment.Done, errGaveUp
	case a.next < len(r.keys):
		a.key = r.keys[a.next]
		a.next++
		return segment.Found, nil
	case r.last:
		return segment.Done, nil
	default:
		a.key = r.watermark
		a.next++
		return segment.Advanced, nil
	}
}

func (a *ahead) Key() line.Key { return a.key }

// body returns the line that Next just found.
func (a *ahead) body() []byte { return a.run.text[a.run.ends[a.next-1]:a.run.ends[a.next]] }

func (a *ahead) Close() {
	close(a.stop)
	a.wg.Wait()
	if !a.broken { // or else its buffers may be in any state
		a.scanner.Close()
	}
	<-a.places
}
