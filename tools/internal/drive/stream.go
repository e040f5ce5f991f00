package drive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

const (
	// chunkBytes of a reply are digested at a time. A newest-500 reply fits in
	// one, so it is parsed only after its last byte was timed.
	chunkBytes = 512 << 10
	// chunksAtOnce of an export are digested in parallel.
	chunksAtOnce = 8
)

// key is a line's place in a reply.
type key struct {
	time int64
	id   string
}

// format is how a store spells a line, and what order it promises.
type format struct {
	// member files one name and value of a line's object.
	member func(l *parsed, object, name, value string)
	// inOrder says whether b may follow a.
	inOrder func(a, b key) bool
}

type parsed struct {
	line.Record
	id, time string
}

// digest is a stretch of a reply, reduced.
type digest struct {
	first, last key
	lines       int64
	sum         uint64
	stamps      []oracle.Stamp // unless it is an export
	summary     string
	flaw        string
}

// extend appends the stretch that follows.
func (d *digest) extend(next *digest, f format) {
	if d.summary != "" && (next.lines > 0 || next.summary != "") {
		d.flaw = cmp.Or(d.flaw, "the summary is not last")
	}
	if next.lines > 0 {
		if d.lines == 0 {
			d.first = next.first
		} else if !f.inOrder(d.last, next.first) {
			d.flaw = cmp.Or(d.flaw, fmt.Sprintf("line %v follows %v", next.first, d.last))
		}
		d.last = next.last
	}
	d.lines += next.lines
	d.sum += next.sum
	d.stamps = append(d.stamps, next.stamps...)
	d.summary, d.flaw = cmp.Or(d.summary, next.summary), cmp.Or(d.flaw, next.flaw)
}

// digestChunk reduces whole lines. The result does not point into chunk.
func digestChunk(chunk []byte, q *oracle.Question, f format) *digest {
	d := new(digest)
	var l parsed
	visit := func(object, name, value string) { f.member(&l, object, name, value) }
	for text := range strings.Lines(unsafe.String(unsafe.SliceData(chunk), len(chunk))) {
		if strings.HasPrefix(text, `{"summary":`) {
			d.extend(&digest{summary: strings.Clone(text)}, f)
			continue
		}
		l = parsed{Record: line.Record{Fields: l.Fields[:0]}}
		json := decoder{text: text}
		json.members("", visit)
		at, err := time.Parse(time.RFC3339Nano, l.time)
		l.Time = at.UnixNano()
		stamp := stampOf(&l.Record, q)
		one := digest{first: key{l.Time, l.id}, last: key{l.Time, l.id}, lines: 1, sum: stamp.Hash}
		if err != nil || json.err != nil || json.text != "\n" {
			one.flaw = fmt.Sprintf("unreadable line %.200q", text)
		} else if l.Time < q.From || l.Time >= q.To {
			one.flaw = fmt.Sprintf("a line of %s is outside the range", l.time)
		}
		d.extend(&one, f)
		if q.Newest > 0 {
			d.stamps = append(d.stamps, stamp)
		}
	}
	d.first.id, d.last.id = strings.Clone(d.first.id), strings.Clone(d.last.id)
	return d
}

// stampOf drops the fields that the store added to a line, and hashes the rest.
func stampOf(r *line.Record, q *oracle.Question) oracle.Stamp {
	if q.Only != nil {
		r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool { return !slices.Contains(q.Only, f.Name) })
	}
	if q.Pairs {
		oracle.DropPairs(r)
	}
	return oracle.StampOf(r)
}

var chunks = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, chunkBytes+chunkBytes/8)) }}

// readLines fills in the answer's lines and flaw, and returns the text of its summary.
func readLines(a *oracle.Answer, body io.Reader, f format) (summary string, err error) {
	var whole digest
	var pending []chan *digest
	var rest []byte // the start of a line that the last chunk cut
	for err == nil {
		chunk := chunks.Get().(*bytes.Buffer)
		chunk.Reset()
		chunk.Write(rest)
		_, err = io.CopyN(chunk, body, chunkBytes)
		end := bytes.LastIndexByte(chunk.Bytes(), '\n') + 1
		rest = append(rest[:0], chunk.Bytes()[end:]...)
		result := make(chan *digest, 1)
		go func() {
			result <- digestChunk(chunk.Bytes()[:end], &a.Question, f)
			chunks.Put(chunk)
		}()
		for pending = append(pending, result); len(pending) == chunksAtOnce || len(pending) > 0 && err != nil; pending = pending[1:] {
			whole.extend(<-pending[0], f)
		}
	}
	a.Lines, a.Covered, a.Sum, a.Flaw = whole.lines, whole.lines, whole.sum, whole.flaw
	if a.Newest > 0 {
		a.SetLines(whole.stamps)
		if a.Lines > int64(a.Newest) {
			a.Flaw = fmt.Sprintf("%d lines, for the newest %d", a.Lines, a.Newest)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return "", err
	case len(rest) > 0:
		return "", errors.New("the reply ends inside a line")
	}
	return whole.summary, nil
}
