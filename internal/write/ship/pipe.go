package ship

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// pipe is an input that can be read only once, such as standard input.
type pipe struct {
	name   string
	config *Config
	dir    string // for its spools
	wake   chan<- struct{}
	chunks chan chunk // closed at the end
	// err is set before chunks is closed.
	err     error
	stopped atomic.Pointer[time.Time]
	// resumed is what a killed run had taken from this very pipe.
	resumed *spool
	// opened is the input, if it was opened ahead of the reading.
	opened *os.File

	stream *stream // that held comes from
	offset int64   // of held in it
	held   []byte
	// restart is the last at or before offset, and ahead are those after it.
	restart  *restart
	ahead    []*restart
	carry    parse.Carry
	lastData time.Time
	ended    bool
}

// stream is one writer's text. It does not change once a chunk has it.
type stream struct {
	spool          *spool // nil if the input needs none
	encoding       encoding.Encoding
	packed, marked bool
}

// chunk is one read's text. The last of a stream has ended set.
type chunk struct {
	data   []byte
	stream *stream
	ended  bool
	// restarts are those that were found since the last chunk.
	restarts []*restart
	// endsFile says that it ends one of an archive's files.
	endsFile bool
	// afterSilence says that it comes long after the last bytes that a killed run took.
	afterSilence bool
}

const pipeChunkBytes = 64 << 10

func newPipe(name string, config *Config, dir string, wake chan<- struct{}) *pipe {
	return &pipe{name: name, config: config, dir: dir, wake: wake, chunks: make(chan chunk, 4), lastData: time.Now()}
}

// start reads in the background, and signals wake for each chunk. Every
// chunk must be taken, until the pipe ends by itself or after stop.
func (p *pipe) start(read func() error) {
	go func() {
		defer signal(p.wake)
		defer close(p.chunks)
		if err := read(); !errors.Is(err, io.EOF) && !errors.Is(err, errStopped) {
			p.err = err
		}
	}()
}

// identity returns what the input is, if it is a pipe or a socket.
func (p *pipe) identity() (_ identity, ok bool) {
	if p.name != "-" {
		return pipeIdentity(os.Stat(p.name))
	}
	f, isFile := p.config.Stdin.(*os.File)
	if !isFile {
		return identity{}, false
	}
	return pipeIdentity(f.Stat())
}

// file returns an input that has an identity. It stays open, since to close a named pipe would fail its writer.
func (p *pipe) file() (_ *os.File, err error) {
	if p.name == "-" {
		return p.config.Stdin.(*os.File), nil
	}
	if p.opened == nil {
		p.opened, err = openPipe(p.name)
	}
	return p.opened, err
}

// pumpAll reads the input. A named pipe that is followed goes on with its next writer.
func (p *pipe) pumpAll() error {
	if p.name == "-" {
		return p.pumpWriter(&source{from: p.config.Stdin, stopped: &p.stopped})
	}
	f, err := p.file()
	for err == nil {
		from, old := &source{from: f, stopped: &p.stopped}, f
		if p.config.Follow && isNamedPipe(p.name) {
			from.fifo = p.name
		}
		err = p.pumpWriter(from)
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

// pumpWriter gives one writer's text a spool, and passes it on.
func (p *pipe) pumpWriter(from *source) error {
	f, isFile := from.from.(*os.File)
	if !isFile {
		return p.pump(from, nil)
	}
	if old := p.resumed; old != nil {
		p.resumed, from.midLine, from.resumed = nil, true, true // in the middle of a line, for all that is known
		return p.pump(from, old)
	}
	o, isPipe := originOf(f)
	if !isPipe {
		return p.pump(from, nil)
	}
	o.Name, o.Settings = filename(p.name), p.config.settings()
	return p.pump(from, newSpool(p.dir, o))
}

// isStorageError tells a failure of the system from the end of a text, or a fault in it.
func isStorageError(err error) bool {
	_, is := errors.AsType[*fs.PathError](err)
	return is
}

// pump passes on what a spool holds and then what a source gives, and returns what ended the text. Either may be nil.
func (p *pipe) pump(from *source, kept *spool) error {
	st := &stream{spool: kept}
	var passed restarts
	var given []byte // the first text since this run began to read
	isSuccessor := from != nil && from.used
	text, err := st.open(from, &passed)
	resumed := from != nil && kept != nil && !kept.written.IsZero() && !isSuccessor
	resuming := resumed
	buffer := make([]byte, pipeChunkBytes)
	for first := true; err == nil; first = false {
		var n int
		n, err = text.Read(buffer)
		endsFile := errors.Is(err, errNextFile)
		if endsFile {
			err = nil
		}
		if first {
			atStart := kept == nil || kept.start.Offset == 0
			st.marked = st.marked || atStart && p.config.Encoding != nil && hasMagic(buffer[:n], utf8Mark)
			st.encoding = encodingOf(p.config.Encoding, nil, st.marked)
			if st.encoding == nil && atStart && isWide(buffer[:min(n, headBytes)]) {
				n, err = 0, errWide
			}
		}
		if st.packed && kept != nil && from != nil && from.used && !kept.dropped && err == nil {
			err = p.limit(kept, &passed)
		}
		if resumed && st.packed && from.used && len(given) < givenBytes {
			given = append(given, buffer[:n]...)
		}
		if n > 0 || endsFile {
			next := chunk{data: slices.Clone(buffer[:n]), stream: st, endsFile: endsFile, restarts: passed.take()}
			if resuming && from.used {
				resuming, next.afterSilence = false, time.Since(kept.written) > staleAfter
			}
			p.chunks <- next
			signal(p.wake)
		}
	}
	if kept != nil {
		kept.close()
	}
	if resumed && st.packed && !from.cut && isFaultInText(err) {
		_, isArchive := text.Reader.(*tarText)
		next, failure := kept.successor(err, given, isArchive)
		if next != nil {
			from.rest = nil // the spool has all of a datagram
			p.chunks <- chunk{stream: st, ended: true}
			signal(p.wake)
			return p.pump(from, next)
		}
		err = cmp.Or(failure, err)
	}
	// After a failure, the spool keeps what is unread for the next run. So it does after a stop,
	// if the rest of the pipe would be of no use without it, or if this run is not the pipe's reader.
	goesOn := isStorageError(err) || from != nil && from.cut && (st.packed || from.from == nil)
	if kept == nil || kept.made && (!goesOn || kept.dropped) {
		if kept != nil && from != nil {
			if f, isFile := from.from.(*os.File); isFile {
				kept.unmark(f)
			}
		}
		p.chunks <- chunk{stream: st, ended: true}
		signal(p.wake)
	}
	return err
}

// limit gives up a packed stream's spool before it fills the disk. It must keep all since the last restart.
func (p *pipe) limit(kept *spool, passed *restarts) error {
	size := kept.end - passed.last
	if passed.possible && size <= partBytes || !kept.isTooLarge(size) && !p.config.short {
		return nil
	}
	p.config.Notice("the disk has no room to keep a piped stream that is packed, so no later run can go on with it if this one is stopped")
	return kept.drop()
}

// open returns a stream's text, from where an earlier run has left it.
func (st *stream) open(from *source, passed *restarts) (unpacked, error) {
	var raw []io.Reader
	var start spooled
	var at restart
	if kept := st.spool; kept != nil && kept.made {
		start = kept.start
		if start.Restart != nil {
			at = *start.Restart
		} else if !start.Packed {
			at.Raw = start.Offset
		}
		left, err := kept.replay(at.Raw)
		if err != nil {
			return unpacked{}, err
		}
		raw = append(raw, left)
	}
	if from != nil {
		raw, from.spool = append(raw, unlessNewText(from, passed)), st.spool
	}
	st.packed, st.marked = start.Packed, start.Marked
	if start.Offset > 0 && !start.Packed {
		return unpacked{Reader: io.MultiReader(raw...), bare: true}, nil
	}
	var text unpacked
	var err error
	if start.Restart != nil {
		text = passed.resume(io.MultiReader(raw...), at)
	} else {
		text, err = passed.unpack(io.MultiReader(raw...))
	}
	st.packed, st.marked = !text.bare, st.marked || text.marked
	if err == nil {
		_, err = io.CopyN(io.Discard, text, start.Offset-at.Text)
		pauseBetweenFiles(text.Reader)
	}
	return text, err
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
	select {
	case next, open := <-p.chunks:
		if open {
			return true, p.accept(b, next)
		}
		if !p.ended && p.err != nil {
			report.problem(p.name, p.err)
		}
		p.ended = true
		return false, p.deliver(b, parse.Quiet)
	default:
		if time.Since(p.lastData) > quietAfter {
			return false, p.deliver(b, parse.Quiet)
		}
		return false, p.deliver(b, parse.More)
	}
}

func (p *pipe) accept(b *batch, next chunk) error {
	if max(time.Since(p.lastData), p.carry.TimeAge()) > staleAfter && len(p.chunks) == 0 {
		p.carry.Time = 0
	}
	kept := next.stream.spool
	if next.stream != p.stream {
		p.stream, p.offset, p.restart, p.ahead = next.stream, 0, nil, nil
		if kept != nil && kept.start.Offset > 0 {
			p.offset, p.carry, p.restart = kept.start.Offset, kept.start.Carry, kept.start.Restart
		}
	}
	if next.afterSilence {
		p.carry.Time = 0
	}
	p.ahead = append(p.ahead, next.restarts...)
	p.held, p.lastData = append(p.held, next.data...), time.Now()
	if !next.ended && !next.endsFile {
		return p.deliver(b, parse.More)
	}
	err := p.deliver(b, parse.End)
	if next.endsFile {
		p.carry = parse.Carry{}
	} else if err == nil && kept != nil {
		b.note(kept, spooled{Ended: true})
	}
	return err
}

func (p *pipe) deliver(b *batch, flush parse.Flush) error {
	if len(p.held) == 0 {
		return nil
	}
	st, taken := p.stream, 0
	err := b.add(text{p.held, flush, p.config.Fields, time.Now(), nil, &p.carry, p.name, st.encoding, true}, func(used int) {
		taken, p.offset = taken+used, p.offset+int64(used)
		for len(p.ahead) > 0 && p.ahead[0].Text <= p.offset {
			p.restart, p.ahead = p.ahead[0], p.ahead[1:]
		}
		if st.spool != nil {
			b.note(st.spool, spooled{Offset: p.offset, Packed: st.packed, Marked: st.marked, Restart: p.restart, Carry: p.carry})
		}
	})
	p.held = p.held[:copy(p.held, p.held[taken:])]
	return err
}
