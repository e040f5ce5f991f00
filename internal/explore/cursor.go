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
//	    marks | place... | forgotten | (place, first, last)... | shown | (tag, time, place)...
//
// A place is an incarnation and a position. Incarnations are XORed with the
// one before, and positions and times are signed distances from the one before.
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
	var time int64
	putTime := func(t int64) { b, time = binary.AppendVarint(b, t-time), t }
	put(cursorVersion, uint64(crc32.ChecksumIEEE([]byte(query))), uint64(len(p.shards)))
	for i := range p.shards {
		s := &p.shards[i]
		var place msg.Cursor
		putPlace := func(c msg.Cursor) {
			put(uint64(c.Incarnation ^ place.Incarnation))
			b, place = binary.AppendVarint(b, int64(c.Pos-place.Pos)), c
		}
		put(uint64(len(s.marks)))
		for _, m := range s.marks {
			putPlace(m)
		}
		put(uint64(len(s.forgotten)))
		for _, f := range s.forgotten {
			putPlace(f.In)
			putTime(f.First)
			putTime(f.Last)
		}
		put(uint64(len(s.shown)))
		for _, shown := range s.shown {
			put(shown.tag)
			putTime(shown.time)
			putPlace(shown.from)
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
	var time int64
	getTime := func() int64 {
		time += getSigned()
		return time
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
		var place msg.Cursor
		getPlace := func() msg.Cursor {
			place = msg.Cursor{Incarnation: place.Incarnation ^ msg.Incarnation(get()), Pos: place.Pos + line.Pos(getSigned())}
			return place
		}
		for n := get(); n > 0 && ok; n-- {
			s.marks = append(s.marks, getPlace())
		}
		for n := get(); n > 0 && ok; n-- {
			s.forget(msg.Forgotten{In: getPlace(), First: getTime(), Last: getTime()})
		}
		for n := get(); n > 0 && ok; n-- {
			s.shown = append(s.shown, shownBatch{get(), getTime(), getPlace()})
		}
		ok = ok && len(s.marks) <= maxMarks && len(s.shown) <= rememberedBatches
	}
	if !ok || len(b) > 0 {
		return nil, errCursor
	}
	return p, nil
}
