package ship

import (
	"bytes"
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

	stream   *stream // that held comes from
	offset   int64   // of held in it
	held     []byte
	torn     bool // held has been cut off
	carry    parse.Carry
	lastData time.Time
	ended    bool
	// whole says that it ended before any stop. A later end may come of the same signal.
	whole bool
}

// stream is one writer's text. It does not change once a chunk has it.
type stream struct {
	spool          *spool // nil if the input needs none
	encoding       encoding.Encoding
	packed, marked bool
	// resumedAt, if not 0, is where the text that an earlier run took ends.
	resumedAt int64
}

// chunk is one read's text.
type chunk struct {
	data   []byte
	stream *stream
	ending ending
	// afterSilence says that it comes long after the last bytes that a killed run took.
	afterSilence bool
}

// ending says what ends with a chunk.
type ending int

const (
	goesOn      ending = iota
	nextFile           // one of an archive's files
	complete           // the stream, which its writer has finished
	broken             // the stream, perhaps inside a line
	interrupted        // this run's reading, perhaps inside a line. The spool stays, to tell the next run so.
)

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
func (p *pipe) identity() (_ identity, ok bool) { return pipeIdentity(p.stat()) }

// isFile reports whether the input is a file that was redirected.
func (p *pipe) isFile() bool {
	info, err := p.stat()
	return err == nil && info.Mode().IsRegular()
}

func (p *pipe) stat() (fs.FileInfo, error) {
	if p.name != "-" {
		return os.Stat(p.name)
	}
	f, isFile := p.config.Stdin.(*os.File)
	if !isFile {
		return nil, errors.ErrUnsupported
	}
	return f.Stat()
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
	kept := p.resumed
	p.resumed, from.resumed = nil, kept != nil
	if kept != nil && kept.isPacked() {
		st, err := p.pump(kept.restIn(from), kept)
		if from.used {
			return p.finish(from, st, err)
		}
		from.awaitsRest = false
		if err := p.leavePacked(from, st, err); err != nil {
			return err
		}
		kept = nil
	}
	from.midLine = kept != nil // for all that is known
	if f, isFile := from.from.(*os.File); isFile && kept == nil {
		if o, isPipe := originOf(f); isPipe {
			o.Name, o.Settings, o.To = filename(p.name), p.config.settings(), new(p.config.destination())
			kept = newSpool(p.dir, o)
		}
	}
	st, err := p.pump(from, kept)
	return p.finish(from, st, err)
}

// finish deals with what has ended the reading of a stream, and returns it.
func (p *pipe) finish(from *source, st *stream, err error) error {
	switch kept := st.spool; {
	case kept != nil && (!kept.made || isStorageError(err)): // The spool keeps what is unread for the next run.
	case kept != nil && from.cut && (st.packed || from.midLine):
		p.send(chunk{stream: st, ending: interrupted})
	case errors.Is(err, io.EOF):
		p.end(from, st, complete)
	default:
		p.end(from, st, broken)
	}
	return err
}

// end ends a stream, and with it its spool.
func (p *pipe) end(from *source, st *stream, how ending) {
	if f, isFile := from.from.(*os.File); isFile && st.spool != nil {
		st.spool.restoreSize(f)
	}
	p.send(chunk{stream: st, ending: how})
}

func (p *pipe) send(next chunk) {
	p.chunks <- next
	signal(p.wake)
}

// isStorageError tells a failure of the system from the end of a text, or a fault in it.
func isStorageError(err error) bool {
	_, is := errors.AsType[*fs.PathError](err)
	return is
}

// pump passes on what a spool holds and then what a source gives, and returns what ended the text. Either may be nil.
func (p *pipe) pump(from *source, kept *spool) (*stream, error) {
	st := &stream{spool: kept}
	text, err := st.open(from)
	resuming := from != nil && kept != nil && !kept.written.IsZero()
	buffer := make([]byte, pipeChunkBytes)
	var place int64
	if kept != nil {
		place = kept.start.Offset
	}
	if err == nil && !st.marked && unitOf(p.config.Encoding) > 1 {
		text.Reader = onlyWideUnlessMarked(text.Reader, p.config.Encoding, place)
	}
	for first := true; err == nil; first = false {
		var n int
		n, err = text.Read(buffer)
		how := goesOn
		if errors.Is(err, errNextFile) {
			how, err = nextFile, nil
		}
		if first {
			atStart := kept == nil || kept.start.Offset == 0
			st.marked = st.marked || atStart && p.config.Encoding != nil && hasMagic(buffer[:n], utf8Mark)
			st.encoding = encodingOf(p.config.Encoding, nil, st.marked)
			if st.encoding == nil && atStart && isWide(buffer[:min(n, headBytes)]) {
				n, err = 0, errWide
			}
		}
		if st.packed && kept != nil && from != nil && from.used && (err == nil || n > 0) {
			err = cmp.Or(p.keepUnpacked(kept, buffer[:n], place), err)
		}
		place += int64(n)
		if n > 0 || how == nextFile {
			next := chunk{data: slices.Clone(buffer[:n]), stream: st, ending: how}
			if resuming && from.used {
				resuming, next.afterSilence = false, time.Since(kept.written) > staleAfter
			}
			p.send(next)
		}
	}
	if kept != nil {
		kept.close()
	}
	return st, err
}

// open returns a stream's text, from where an earlier run has left it.
func (st *stream) open(from *source) (text unpacked, err error) {
	var raw []io.Reader
	var start spooled
	var at restart
	if kept := st.spool; kept != nil && kept.made {
		start = kept.start
		if rest := kept.text(); kept.wasDropped() && !missing(filename(rest.dir)) {
			st.packed, st.marked = true, start.Marked
			text.Reader, err = rest.stored(start.Offset)
			return text, err
		}
		if start.Restart != nil {
			at = *start.Restart
		} else if !start.Packed {
			at = restart{Raw: start.Offset, Text: start.Offset}
		}
		left, err := kept.replay(at.Raw)
		if err != nil {
			return unpacked{}, err
		}
		raw, st.resumedAt = append(raw, left), kept.end
	}
	if from != nil {
		raw, from.spool = append(raw, from), st.spool
	}
	switch all := io.MultiReader(raw...); {
	case start.Restart != nil:
		text, err = at.unpack(all)
	case at.Raw > 0:
		text = unpacked{Reader: all, bare: true}
	default:
		text, err = unpack(all, true, 0)
	}
	st.packed, st.marked = !text.bare, start.Marked || text.marked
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
		p.stream, p.offset, p.carry.Cut = next.stream, 0, 0
		if kept != nil && (kept.start.Offset > 0 || kept.start.Cut > 0) {
			p.offset, p.carry = kept.start.Offset, kept.start.Carry
		}
	}
	if next.afterSilence {
		p.carry.Time = 0
	}
	p.held, p.lastData = append(p.held, next.data...), time.Now()
	// The pipe may have changed its writer while no ship ran.
	if at := p.stream.resumedAt - p.offset; !p.stream.packed && at < int64(len(p.held)) && at >= int64(len(p.held)-len(next.data)) {
		if before := p.unended(p.held[:at]); before > 0 {
			p.carry.Cut = before
			p.note(b)
		}
	}
	if next.ending == goesOn {
		return p.deliver(b, parse.More)
	}
	insideLine := p.unended(p.held) > 0
	p.torn = next.ending != complete
	err := p.deliver(b, parse.End)
	switch {
	case next.ending == nextFile:
		p.carry = parse.Carry{}
	case err != nil, kept == nil:
	case next.ending != interrupted:
		b.note(kept, spooled{Ended: true})
	case insideLine:
		p.carry.Cut = 1
		p.note(b)
	}
	return err
}

// unended returns the decoded length of some text that ends inside a line, or else 0.
func (p *pipe) unended(raw []byte) int {
	decoded, _ := decode(raw, p.stream.encoding, true) // A failure shows again when it is delivered.
	if bytes.HasSuffix(decoded.text, []byte("\n")) {
		return 0
	}
	return len(decoded.text)
}

func (p *pipe) deliver(b *batch, flush parse.Flush) error {
	if len(p.held) == 0 {
		return nil
	}
	taken := 0
	next := text{data: p.held, flush: flush, fields: p.config.Fields, modified: time.Now(), carry: &p.carry, name: p.name, encoding: p.stream.encoding, piped: true, torn: p.torn}
	err := b.add(next, func(used int) {
		taken, p.offset = taken+used, p.offset+int64(used)
		p.note(b)
	})
	p.held, p.torn = p.held[:copy(p.held, p.held[taken:])], false
	return err
}

// note tells the batch how far the spool has been read.
func (p *pipe) note(b *batch) {
	if st := p.stream; st.spool != nil {
		b.note(st.spool, spooled{Offset: p.offset, Packed: st.packed, Marked: st.marked, Restart: st.spool.start.Restart, Carry: p.carry})
	}
}
