package search

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/read/merge"
)

// cursor is where a page ended. Clients see it as URL-safe base64 of:
//
//	| version | protobuf fields | crc32 of both, big-endian |
type cursor struct {
	// query is a hash of the query that the cursor belongs to.
	query    uint64
	order    merge.Order
	from, to int64
	position merge.Place
	// gaps has a bit for each shard whose lines an earlier page may have passed over.
	gaps shardSet
	// gapsFrom, unless it is 0, is how many shards a page with gaps knew of. Any others count as gaps too.
	gapsFrom line.ShardID
	remotes  []remoteGaps
}

const cursorVersion = 1

var (
	errCursor      = errors.New("cursor is not the next of an earlier summary: it may have been cut short")
	errCursorOther = errors.New("cursor belongs to another search: send it with the same q, dataset and cluster, and from the same end")
)

func (c *cursor) Walk(codec *pb.Codec) {
	pb.Uint(codec, 1, &c.query)
	pb.Bool(codec, 2, (*bool)(&c.order))
	pb.Int(codec, 3, &c.from)
	pb.Int(codec, 4, &c.to)
	pb.Key(codec, 5, &c.position.Key)
	pb.Bytes(codec, 6, (*[]byte)(&c.gaps))
	pb.Uint(codec, 7, &c.gapsFrom)
	pb.Uint(codec, 8, &c.position.Pending)
	pb.List(codec, 9, &c.remotes, walkRemoteGaps)
}

func firstCursor(query string, order merge.Order, from, to int64) cursor {
	c := cursor{query: xxh3.HashString(query), order: order, from: from, to: to, position: merge.Place{Key: line.FirstKey(from)}}
	if order == merge.Descending {
		c.position.Key = line.FirstKey(to)
	}
	return c
}

func parseCursor(text, query string, order merge.Order) (c cursor, err error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - crc32.Size
	if err != nil || end < 1 || b[0] != cursorVersion ||
		crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) || pb.Decode(b[1:end], &c) != nil {
		return c, errCursor
	}
	if c.query != xxh3.HashString(query) || c.order != order {
		return c, errCursorOther
	}
	return c, nil
}

func (c *cursor) String() string {
	b := pb.Append([]byte{cursorVersion}, c)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// end is the key at which the last page stops.
func (c *cursor) end() line.Key {
	if c.order == merge.Descending {
		return line.FirstKey(c.from)
	}
	return line.FirstKey(c.to)
}

func (c *cursor) hasGap(shard line.ShardID) bool {
	return c.gapsFrom != 0 && shard >= c.gapsFrom || c.gaps.has(shard)
}

// shardSet has a bit for each shard.
type shardSet []byte

func (s shardSet) has(shard line.ShardID) bool {
	return int(shard/8) < len(s) && s[shard/8]&(1<<(shard%8)) != 0
}

func (s *shardSet) add(shard line.ShardID) {
	for int(shard/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[shard/8] |= 1 << (shard % 8)
}
