package ship

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/ship/parse"
)

// pipe is an input that can be read only once, such as standard input.
type pipe struct {
	name   string
	fields []line.Field
	chunks chan []byte // closed at the end
	err    error       // set before that

	held     []byte
	carry    parse.Carry
	lastData time.Time
	ended    bool
}

const pipeChunkBytes = 64 << 10

// startPipe reads in the background, and signals wake for each chunk. A read
// cannot be interrupted, so the goroutine ends only when that read returns.
func startPipe(ctx context.Context, name string, stdin io.Reader, fields []line.Field, wake chan<- struct{}) *pipe {
	p := &pipe{name: name, fields: fields, chunks: make(chan []byte, 4), lastData: time.Now()}
	go func() {
		defer signal(wake)
		defer close(p.chunks)
		from := stdin
		if name != "-" {
			var f *os.File
			if f, p.err = os.Open(name); p.err != nil {
				return
			}
			defer f.Close()
			from = f
		}
		from, p.err = unpack(from)
		for buffer := make([]byte, pipeChunkBytes); p.err == nil; signal(wake) {
			var n int
			n, p.err = from.Read(buffer)
			select {
			case p.chunks <- append([]byte(nil), buffer[:n]...):
			case <-ctx.Done():
				return
			}
		}
	}()
	return p
}

// readOnce passes the batch what has arrived, and reports whether there was any.
func (p *pipe) readOnce(b *batch, report *reporter) (more bool, err error) {
	flush := parse.More
	select {
	case chunk, open := <-p.chunks:
		if more = open; !open {
			if !p.ended && !errors.Is(p.err, io.EOF) && p.err != nil {
				report.problem(p.name, p.err)
			}
			p.ended = true
			return false, p.deliver(b, parse.End)
		}
		if time.Since(p.lastData) > staleAfter && len(p.chunks) == 0 {
			p.carry.Time = 0
		}
		p.held, p.lastData = append(p.held, chunk...), time.Now()
	default:
		if time.Since(p.lastData) > quietAfter {
			flush = parse.Quiet
		}
	}
	return more, p.deliver(b, flush)
}

func (p *pipe) deliver(b *batch, flush parse.Flush) error {
	taken := 0
	err := b.add(text{p.held, flush, p.fields, time.Now(), &p.carry}, func(used int) { taken += used })
	p.held = p.held[:copy(p.held, p.held[taken:])]
	return err
}
