package explore

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A tail's cursor is URL-safe base64 of varints, and then their CRC-32:
//
//	version | CRC-32 of the query | shards | for each shard:
//	    marks | position... | forgotten | (position, first, last)... | shown | (tag, time, position)...
//	| for each shard that has had a loss: shard, the epoch of that loss
//
// A position is an incarnation and an offset in its log. Incarnations are XORed with the
// one before, and positions and times are signed distances from the one before.
const cursorVersion = 1

var (
	errCursor      = errors.New("cursor is not that of a tail's checkpoint: it may have been cut short")
	errCursorOther = errors.New("cursor belongs to another tail: send it with the same q")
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
		var position msg.Cursor
		putPosition := func(c msg.Cursor) {
			put(uint64(c.Incarnation ^ position.Incarnation))
			b, position = binary.AppendVarint(b, int64(c.Pos-position.Pos)), c
		}
		put(uint64(len(s.marks)))
		for _, m := range s.marks {
			putPosition(m)
		}
		put(uint64(len(s.forgotten)))
		for _, f := range s.forgotten {
			putPosition(f.In)
			putTime(f.First)
			putTime(f.Last)
		}
		put(uint64(len(s.shown)))
		for _, shown := range s.shown {
			put(shown.tag)
			putTime(shown.time)
			putPosition(shown.from)
		}
	}
	for i := range p.shards {
		if epoch := p.shards[i].lossEpoch; epoch != 0 {
			put(uint64(i), uint64(epoch))
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func parseCursor(text, query string) (*progress, error) {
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
	if get() != uint64(crc32.ChecksumIEEE([]byte(query))) {
		return nil, errCursorOther
	}
	shards := get() // The cluster may have grown since, and this gateway may or may not know that.
	if shards > min(shardmap.MaxShards, uint64(len(b))) {
		return nil, errCursor
	}
	p := &progress{shards: make([]shardProgress, shards)}
	for i := range p.shards {
		s := &p.shards[i]
		var position msg.Cursor
		getPosition := func() msg.Cursor {
			position = msg.Cursor{Incarnation: position.Incarnation ^ msg.Incarnation(get()), Pos: position.Pos + line.Pos(getSigned())}
			return position
		}
		for n := get(); n > 0 && ok; n-- {
			s.marks = append(s.marks, getPosition())
		}
		for n := get(); n > 0 && ok; n-- {
			s.forget(msg.Forgotten{In: getPosition(), First: getTime(), Last: getTime()})
		}
		for n := get(); n > 0 && ok; n-- {
			s.shown = append(s.shown, shownBatch{get(), getTime(), getPosition()})
		}
		ok = ok && len(s.marks) <= maxMarks && len(s.shown) <= rememberedBatches
	}
	for ok && len(b) > 0 {
		shard, epoch := get(), get()
		if shard >= shards {
			return nil, errCursor
		}
		p.shards[shard].lossEpoch = shardmap.Epoch(epoch)
	}
	if !ok {
		return nil, errCursor
	}
	return p, nil
}
