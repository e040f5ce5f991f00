package ship

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// pipe is an input that can be read only once, such as standard input.
type pipe struct {
	name   string
	fields []line.Field
	chunks chan chunk // closed at the end
	// err is set before chunks is closed.
	err     error
	stopped atomic.Pointer[time.Time]

	encoding encoding.Encoding
	held     []byte
	carry    parse.Carry
	lastData time.Time
	ended    bool
}

// chunk is one read's text. The last of a writer's has ended set.
type chunk struct {
	data     []byte
	encoding encoding.Encoding
	ended    bool
}

const pipeChunkBytes = 64 << 10

// startPipe reads in the background, and signals wake for each chunk. Every
// chunk must be taken, until the pipe ends by itself or after stop.
func startPipe(name string, config *Config, wake chan<- struct{}) *pipe {
	p := &pipe{name: name, fields: config.Fields, chunks: make(chan chunk, 4), lastData: time.Now()}
	go func() {
		defer signal(wake)
		defer close(p.chunks)
		var err error
		if name == "-" {
			err = p.pump(&source{from: config.Stdin, stopped: &p.stopped}, config, wake)
		} else {
			err = p.pumpNamed(config, wake)
		}
		if !errors.Is(err, io.EOF) && !errors.Is(err, errStopped) {
			p.err = err
		}
	}()
	return p
}

// pumpNamed reads a pipe by its name. A named pipe that is followed goes on with its next writer.
func (p *pipe) pumpNamed(config *Config, wake chan<- struct{}) error {
	f, err := openPipe(p.name)
	for err == nil {
		from, old := &source{from: f, stopped: &p.stopped}, f
		if config.Follow && isNamedPipe(p.name) {
			from.fifo = p.name
		}
		err = p.pump(from, config, wake)
		if errors.Is(err, io.EOF) && from.fifo != "" {
			if !from.used { // some systems report an end for as long as there is no writer
				time.Sleep(pollMillis * time.Millisecond)
			}
			f, err = openPipe(p.name) // before the old is closed, so that the pipe always has a reader
		}
		old.Close()
	}
	return err
}

// pump passes on one writer's text, and returns what ended it.
func (p *pipe) pump(from *source, config *Config, wake chan<- struct{}) error {
	text, err := unpack(from, true, 0)
	buffer := make([]byte, pipeChunkBytes)
	var in encoding.Encoding
	for first := true; err == nil; first = false {
		var n int
		n, err = text.Read(buffer)
		if first {
			in = encodingOf(config.Encoding, buffer[:n], text.marked)
			if in == nil && isWide(buffer[:min(n, headBytes)]) {
				return errWide
			}
		}
		p.chunks <- chunk{slices.Clone(buffer[:n]), in, err != nil}
		signal(wake)
	}
	return err
}

// stop makes the pipe end, at the end of a line if that comes within quietAfter.
func (p *pipe) stop() { p.stopped.CompareAndSwap(nil, new(time.Now())) }

// abandon ends a pipe whose text cannot be kept.
func (p *pipe) abandon() {
	p.stop()
	for open := true; open; {
		_, open = <-p.chunks
	}
}

// readOnce passes the batch what has arrived, and reports whether there was any.
func (p *pipe) readOnce(b *batch, report *reporter) (more bool, err error) {
	flush := parse.More
	select {
	case chunk, open := <-p.chunks:
		more = open
		if !open {
			if !p.ended && p.err != nil {
				report.problem(p.name, p.err)
			}
			p.ended = true
			return false, p.deliver(b, parse.End)
		}
		if time.Since(p.lastData) > staleAfter && len(p.chunks) == 0 {
			p.carry.Time = 0
		}
		p.held, p.encoding, p.lastData = append(p.held, chunk.data...), chunk.encoding, time.Now()
		if chunk.ended {
			flush = parse.End
		}
	default:
		if time.Since(p.lastData) > quietAfter {
			flush = parse.Quiet
		}
	}
	return more, p.deliver(b, flush)
}

func (p *pipe) deliver(b *batch, flush parse.Flush) error {
	if len(p.held) == 0 {
		return nil
	}
	taken := 0
	err := b.add(text{p.held, flush, p.fields, time.Now(), &p.carry, p.name, p.encoding}, func(used int) { taken += used })
	p.held = p.held[:copy(p.held, p.held[taken:])]
	return err
}
