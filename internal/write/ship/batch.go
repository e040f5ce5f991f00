package ship

import (
	"bytes"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/s2"
	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// requestBytes is where a request closes. Each costs four syncs.
const requestBytes = 2 << 20

// batch is the request being filled, and the one place where progress is made durable.
type batch struct {
	dir              string
	state            *state
	to               destination // of the lines being added
	outbox           *outbox
	others           []*outbox // what earlier runs have left for other destinations
	parser           parse.Parser
	report           *reporter
	untimed, unzoned untimed
	unread, guessed  untimed
	split, lists     untimed
	zoneNamed        bool
	pods             PodFields
	// describe brings the state's cursors and watches up to date.
	describe func(*state)
	spools   []*spool // those that the state counts

	text, compressed []byte
	lines            int
	stretches        []stretch // of text
	dirty            bool      // the state has changed, even if no line came of it
	committed        time.Time
}

func newBatch(dir string, config *Config, to destination, report *reporter) (*batch, error) {
	loaded, existed, err := loadState(dir)
	if err != nil {
		return nil, err
	}
	b := &batch{dir: dir, state: loaded, to: to, report: report, parser: config.parser(), zoneNamed: config.ZoneNamed, pods: config.Pods, describe: func(*state) {}}
	b.untimed.notice, b.unzoned.notice, b.unread.notice = untimedNotice, unzonedNotice, unreadNotice
	b.guessed.notice, b.split.notice, b.lists.notice = guessedNotice, splitNotice, listsNotice
	b.outbox, b.others, err = openOutboxes(dir, loaded, to, existed)
	return b, err
}

// doubts returns the counts of lines that may have been misread.
func (b *batch) doubts() []*untimed {
	return []*untimed{&b.untimed, &b.unzoned, &b.unread, &b.guessed, &b.split, &b.lists}
}

// text is some unread text, and how to read it.
type text struct {
	data     []byte
	flush    parse.Flush
	fields   []line.Field
	modified time.Time
	since    *int64
	carry    *parse.Carry
	name     string
	encoding encoding.Encoding
	piped    bool
	torn     bool
}

// add takes the lines that are ready from t. It tells advance about each
// stretch of bytes that it has used, before any commit that includes them.
func (b *batch) add(t text, advance func(used int)) error {
	unread, err := decode(t.data, t.encoding, t.flush == parse.End)
	if err != nil {
		return fmt.Errorf("decoding %s: %w", t.name, err)
	}
	t.fields = b.pods.addTo(t.fields, t.name)
	for len(unread.text) > 0 {
		var used, lines int
		before := len(b.text)
		b.text, used, lines = b.parser.Append(b.text, requestBytes, parse.Input{
			Data: scan.String(unread.text), Flush: t.flush, Fields: t.fields, Modified: t.modified, Now: time.Now(), Since: t.since, Carry: t.carry, Piped: t.piped, Torn: t.torn,
		})
		if used == 0 {
			break
		}
		if t.encoding == nil && !utf8.Valid(unread.text[:used]) && hasStrayBytes(b.text[before:]) {
			b.report.notUTF8(t.name)
		}
		b.untimed.add(t.name, b.parser.Untimed)
		b.unread.add(t.name, b.parser.Unread)
		b.guessed.add(t.name, b.parser.Guessed)
		b.split.add(t.name, b.parser.Split)
		b.lists.add(t.name, b.parser.Lists)
		if !b.zoneNamed {
			b.unzoned.add(t.name, b.parser.Unzoned)
		}
		b.lines, b.dirty = b.lines+lines, true
		b.stretches = append(b.stretches, stretch{sourceOf(t.fields), len(b.text), lines})
		advance(unread.skip(used))
		if len(b.text) >= requestBytes {
			if err := b.commit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasStrayBytes reports whether some of a request's lines are not UTF-8. A character that a container runtime
// cut in two is whole again there, and one that a truncation or a stop may have cut says nothing of the encoding.
func hasStrayBytes(lines []byte) bool {
	for text := range bytes.Lines(lines) {
		if !utf8.Valid(text) && !bytes.Contains(text, []byte(`"`+parse.CutField+`":"true"`)) {
			return true
		}
	}
	return false
}

// commit stores the request, and then the state. Saving the state is the
// moment at which the lines pass from their files to the outbox: a crash before
// it reads them again, and a crash after it sends the stored request again.
func (b *batch) commit() error {
	if !b.dirty {
		return nil
	}
	b.forgetSent()
	var requests []waiting
	for _, p := range b.portions() {
		b.compressed = s2.EncodeSnappy(slices.Grow(b.compressed[:0], s2.MaxEncodedLen(len(p.text))), p.text)
		size, err := b.outbox.write(b.state.Next, p.lines, b.compressed)
		if err != nil {
			return fmt.Errorf("saving progress: %w", err)
		}
		requests = append(requests, waiting{b.state.Next, size, p.to})
		b.state.direct(b.state.Next, p.to)
		b.state.Next += sequenceStep
	}
	b.describe(b.state)
	if err := b.state.save(b.dir); err != nil {
		return fmt.Errorf("saving progress: %w", err)
	}
	b.releaseSpools()
	for _, r := range requests {
		b.outbox.release(r)
	}
	// Memory follows the rate: a backlog's buffers go once it has been cleared.
	if cap(b.text) > 8*len(b.text)+256<<10 {
		b.text, b.compressed = nil, nil
	}
	b.text, b.stretches, b.lines, b.dirty, b.committed = b.text[:0], b.stretches[:0], 0, false, time.Now()
	return nil
}
