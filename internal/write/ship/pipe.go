package ship

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// pipe is an input that can be read only once, such as standard input.
type pipe struct {
	name   string
	fields []line.Field
	chunks chan []byte // closed at the end
	// err is set before chunks is closed.
	err      error
	encoding encoding.Encoding // set before the first chunk

	held     []byte
	carry    parse.Carry
	lastData time.Time
	ended    bool
}

const pipeChunkBytes = 64 << 10

// startPipe reads in the background, and signals wake for each chunk. A read
// cannot be interrupted, so the goroutine ends only when that read returns.
func startPipe(ctx context.Context, name string, config *Config, wake chan<- struct{}) *pipe {
	p := &pipe{name: name, fields: config.Fields, chunks: make(chan []byte, 4), lastData: time.Now()}
	go func() {
		defer signal(wake)
		defer close(p.chunks)
		from := config.Stdin
		if name != "-" {
			var f *os.File
			f, p.err = os.Open(name)
			if p.err != nil {
				return
			}
			defer f.Close()
			from = f
		}
		var text unpacked
		text, p.err = unpack(from, true, 0)
		buffer := make([]byte, pipeChunkBytes)
		for first := true; p.err == nil; signal(wake) {
			var n int
			n, p.err = text.Read(buffer)
			if first {
				first, p.encoding = false, encodingOf(config.Encoding, buffer[:n], text.marked)
				if p.encoding == nil && isWide(buffer[:min(n, headBytes)]) {
					p.err = errWide
					return
				}
			}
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
		more = open
		if !open {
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
	if len(p.held) == 0 {
		return nil
	}
	taken := 0
	err := b.add(text{p.held, flush, p.fields, time.Now(), &p.carry, p.name, p.encoding}, func(used int) { taken += used })
	p.held = p.held[:copy(p.held, p.held[taken:])]
	return err
}
