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
//	version | CRC-32 of the query | shards | began* | for each shard:
//	    caught up* | loss epoch* | bookmarks | position...
//	    | forgotten | (position, first, last, kind*, at*, lead*)...
//	    | shown | (tag, time, flags*, position)...
//	| for each batch that was shown in part: tag*, next*
//	| if any shown batch is forgotten: connectionTag + connection*, 0*
//	| for the reader and each dataset: earlyTag + early*, CRC-32 of its name* | with none, after a connection or unless early is 0: earlyTag + early*, 0*
//
// A position is an incarnation and an offset in its log. Incarnations are XORed with the
// one before, and positions and times are signed distances from the one before.
// The flags are the lead, and then the bits sameLog and isSettled.
// A kind is followed by the bits isDiverted and isSettled. Version 1 lacks the starred parts.
const (
	cursorVersion = 2
	maxLead       = 62
	// earlyTag is above every batch's tag. Clients keep cursors across upgrades, so the layout stays.
	earlyTag = 1 << 50
	// Releases before 0.3.3 take a connection for an early, which the next then replaces.
	connectionTag = 1 << 63

	// With sameLog, the position's incarnation is that of the one before, and is left out.
	isSettled, sameLog, isDiverted, flagBits = 1, 2, 2, 2
)

var (
	errCursor      = errors.New("cursor is not that of a tail's checkpoint: it may have been cut short")
	errCursorOther = errors.New("cursor belongs to another tail: send it with the same q, dataset and cluster, or start a new tail if your clusters have changed")
)

func bitIf(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func (p *progress) cursor(query string) string {
	const usualShardBytes = 48
	b := make([]byte, 0, len(p.shards)*usualShardBytes)
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	var time int64
	putTime := func(t int64) { b, time = binary.AppendVarint(b, t-time), t }
	put(cursorVersion, uint64(crc32.ChecksumIEEE([]byte(query))), uint64(len(p.shards)), uint64(p.began))
	var caughtUp int64
	for i := range p.shards {
		s := &p.shards[i]
		var position msg.Cursor
		putOffset := func(c msg.Cursor) { b, position = binary.AppendVarint(b, int64(c.Pos-position.Pos)), c }
		putPosition := func(c msg.Cursor) {
			put(uint64(c.Incarnation ^ position.Incarnation))
			putOffset(c)
		}
		b, caughtUp = binary.AppendVarint(b, s.caughtUp-caughtUp), s.caughtUp
		put(uint64(s.lossEpoch), uint64(len(s.bookmarks)))
		for _, m := range s.bookmarks {
			putPosition(m)
		}
		put(uint64(len(s.forgotten)))
		for _, f := range s.forgotten {
			putPosition(f.In)
			putTime(f.First)
			putTime(f.Last)
			put(uint64(f.Kind)<<flagBits | bitIf(f.Settled, isSettled) | bitIf(f.Diverted, isDiverted))
			putTime(f.At)
			put(uint64(f.Lead))
		}
		put(uint64(len(s.shown)))
		for _, shown := range s.shown {
			put(shown.tag)
			putTime(shown.time)
			flags := uint64(shown.lead)<<flagBits | bitIf(shown.settled, isSettled)
			if shown.from.Incarnation == position.Incarnation {
				put(flags | sameLog)
				putOffset(shown.from)
			} else {
				put(flags)
				putPosition(shown.from)
			}
		}
	}
	for _, begun := range p.begun {
		put(begun.Tag, uint64(begun.Next))
	}
	named := p.connection != 0 && p.hasForgotten()
	if named {
		put(connectionTag+p.connection, 0)
	}
	for _, sum := range p.datasets {
		put(earlyTag+uint64(p.early), uint64(sum))
	}
	if (named || p.early > 0) && len(p.datasets) == 0 {
		put(earlyTag+uint64(p.early), 0)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func parseCursor(text, query string) (*progress, error) {
	if isUnionCursor(text) {
		return nil, errCursorOther
	}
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
	version := get()
	if version != 1 && version != cursorVersion {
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
	if version > 1 {
		p.began = int64(get())
	}
	var caughtUp int64
	for i := range p.shards {
		s := &p.shards[i]
		if version > 1 {
			caughtUp += getSigned()
			s.caughtUp, s.lossEpoch = caughtUp, shardmap.Epoch(get())
		}
		var position msg.Cursor
		getOffset := func() msg.Cursor {
			position.Pos += line.Pos(getSigned())
			return position
		}
		getPosition := func() msg.Cursor {
			position.Incarnation ^= msg.Incarnation(get())
			return getOffset()
		}
		for n := get(); n > 0 && ok; n-- {
			s.bookmarks = append(s.bookmarks, getPosition())
		}
		for n := get(); n > 0 && ok; n-- {
			f := msg.Forgotten{In: getPosition(), First: getTime(), Last: getTime()}
			if version > 1 {
				kind := get()
				f.Kind = msg.ForgottenKind(min(kind>>flagBits, uint64(msg.ReadDiverted)))
				f.Settled, f.Diverted = kind&isSettled != 0, kind&isDiverted != 0
				f.At, f.Lead = getTime(), uint8(min(get(), maxLead))
			}
			s.forget(f)
		}
		for n := get(); n > 0 && ok; n-- {
			shown := shownBatch{tag: get(), time: getTime()}
			var flags uint64
			if version > 1 {
				flags = get()
			}
			shown.lead, shown.settled = uint8(min(flags>>flagBits, maxLead)), flags&isSettled != 0
			if flags&sameLog != 0 {
				shown.from = getOffset()
			} else {
				shown.from = getPosition()
			}
			// Version 1 does not say where it read diverted batches.
			shown.settled = shown.settled || version == 1 && shown.from.Incarnation == 0
			s.shown = append(s.shown, shown)
		}
		ok = ok && len(s.bookmarks) <= maxBookmarks && len(s.shown) <= rememberedBatches
	}
	for ok && len(b) > 0 {
		if begun := (msg.BegunBatch{Tag: get(), Next: uint32(get())}); begun.Tag < earlyTag {
			p.begun = append(p.begun, begun)
		} else if begun.Tag >= connectionTag {
			p.connection = begun.Tag - connectionTag
		} else {
			p.early = int64(begun.Tag % earlyTag)
			if begun.Next != 0 {
				p.datasets = append(p.datasets, begun.Next)
			}
		}
	}
	if !ok || len(p.begun) > maxBegun {
		return nil, errCursor
	}
	p.seen.resume(p.shards)
	return p, nil
}
