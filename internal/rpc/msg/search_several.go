package msg

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(Several) },
		func() Message { return new(SeveralReplies) },
	)
}

// Several is several requests for one shard, which share one barrier and one
// snapshot. Its own Ask stands for those of its parts.
type Several struct {
	Ask
	// Parts are answered in order. Any Scans come last.
	Parts []Request
}

const kindSeveral, kindSeveralReplies = 56, 57

func (*Several) Kind() Kind { return kindSeveral }
func (m *Several) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	walkParts(c, &m.Parts)
}

// SeveralReplies answers a Several.
type SeveralReplies struct {
	Answer
	// Parts has a reply for each of the request's. A ReadRefused stands for a part
	// that was put off so as not to delay a Scan or overfill the frame, and must be asked for again.
	Parts []Reply
}

func (*SeveralReplies) Kind() Kind { return kindSeveralReplies }
func (m *SeveralReplies) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	walkParts(c, &m.Parts)
}

// LargeRepliesBytes is the size from which it pays to reuse the memory of a SeveralReplies.
const LargeRepliesBytes = 32 << 10

// giveBuffer passes a large buffer on to the part with lines, if those fill most of it. The other parts get memory of their own.
func (m *SeveralReplies) giveBuffer(buffer []byte) {
	owner := slices.IndexFunc(m.Parts, func(part Reply) bool {
		lines, ok := part.(*Lines)
		return ok && len(buffer) >= LargeRepliesBytes && len(lines.Data) > len(buffer)*3/4
	})
	if owner < 0 {
		return
	}
	for i, part := range m.Parts {
		if i == owner {
			continue
		}
		moved, err := Decode(part.Kind(), pb.Append(nil, part))
		if err != nil {
			return
		}
		m.Parts[i] = moved.(Reply)
	}
	m.Parts[owner].(*Lines).Buffer = buffer
}

func walkParts[T Message](c *pb.Codec, parts *[]T) {
	if c.Decoding() {
		const pageParts = 5
		*parts = make([]T, 0, pageParts)
	}
	pb.List(c, 8, parts, func(c *pb.Codec, part *T) {
		if c.Decoding() && len(*parts) > maxParts {
			c.Fail()
		}
		walkPart(c, part)
	})
}

// maxParts is more than any gateway sends. A part takes a hundred times the memory of its shortest encoding.
const maxParts = 64

// walkPart lists a message with its kind. Parts do not nest.
func walkPart[T Message](c *pb.Codec, part *T) {
	var kind Kind
	if !c.Decoding() {
		kind = (*part).Kind()
	}
	pb.Uint(c, 1, &kind)
	if c.Decoding() {
		ok := constructors[kind] != nil && kind != kindSeveral && kind != kindSeveralReplies
		if ok {
			*part, ok = constructors[kind]().(T)
		}
		if !ok {
			c.Fail()
			return
		}
	}
	pb.Struct(c, 2, *part)
}
