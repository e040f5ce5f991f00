package explore

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
)

// A tail's cursor is URL-safe base64 of varints, and then their CRC-32:
//
//	version | CRC-32 of the query | shards | for each shard:
//	    marks | (incarnation, position)... | forgotten | elsewhere | shown | (tag, age)...
//
// An age is two signed distances from the age before it.
const cursorVersion = 1

var (
	errCursor      = errors.New("cursor is not that of a tail's checkpoint: it may have been cut short")
	errCursorOther = errors.New("cursor belongs to another tail: send it with the same q, to the same cluster")
)

func (p *progress) cursor(query string) string {
	var b []byte
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	put(cursorVersion, uint64(crc32.ChecksumIEEE([]byte(query))), uint64(len(p.shards)))
	for i := range p.shards {
		s := &p.shards[i]
		var last msg.Age
		putAge := func(a msg.Age) {
			b, last = binary.AppendVarint(binary.AppendVarint(b, a.Arrival-last.Arrival), a.Time-last.Time), a
		}
		put(uint64(len(s.marks)))
		for _, m := range s.marks {
			put(uint64(m.Incarnation), uint64(m.Pos))
		}
		putAge(s.forgotten)
		put(uint64(s.elsewhere), uint64(len(s.shown)))
		for _, shown := range s.shown {
			put(shown.tag)
			putAge(shown.age)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func parseCursor(text, query string, shards int) (*progress, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return nil, errCursor
	}
	b, ok := b[:end], true
	get := func() uint64 {
		v, n := binary.Uvarint(b)
		ok, b = ok && n > 0, b[max(n, 0):]
		return v
	}
	getSigned := func() int64 {
		zigzag := get()
		return int64(zigzag>>1) ^ -int64(zigzag&1)
	}
	if get() != cursorVersion {
		return nil, errCursor
	}
	if get() != uint64(crc32.ChecksumIEEE([]byte(query))) || get() != uint64(shards) {
		return nil, errCursorOther
	}
	p := &progress{shards: make([]shardProgress, shards)}
	for i := range p.shards {
		s := &p.shards[i]
		var last msg.Age
		getAge := func() msg.Age {
			last = msg.Age{Arrival: last.Arrival + getSigned(), Time: last.Time + getSigned()}
			return last
		}
		for n := get(); n > 0 && ok; n-- {
			s.marks = append(s.marks, msg.Cursor{Incarnation: msg.Incarnation(get()), Pos: line.Pos(get())})
		}
		s.forgotten, s.elsewhere = getAge(), int64(get())
		for n := get(); n > 0 && ok; n-- {
			s.shown = append(s.shown, shownBatch{get(), getAge()})
		}
		ok = ok && len(s.marks) <= maxMarks && len(s.shown) <= rememberedBatches
	}
	if !ok || len(b) > 0 {
		return nil, errCursor
	}
	return p, nil
}
