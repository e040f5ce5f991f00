package columnar

import (
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// streamField is tried first, since most fields that vary together describe the sender.
const streamField = "host"

// maxStreams keeps IDs, which also vary together, out of the streams.
const maxStreams = 1 << 15

// streams finds the fields that vary together. A stream is one combination of their values.
//
// A field joins if that makes few more streams than there are streams and values
// already. With 100 hosts, their 300 pods join and make 300 streams. A status
// with 5 values would make 1,500, so it keeps a code in each row.
type streams struct {
	// of has the stream of each row. spare is memory for the next of.
	of, spare []uint32
	meter     *query.Meter
	count     int
	// codes has, for each field that has joined, its code in each stream.
	codes [][]uint32
}

// add makes a field part of the streams if it varies with them, and reports whether it did.
func (s *streams) add(codes []uint32, values int) bool {
	limit := min((s.count+values+1)*9/8, maxStreams, len(s.of)/8)
	if values > limit || s.count > limit {
		return false
	}
	// A stream keeps its number for the first code that it is seen with. Each other code makes a new stream.
	const unseen = ^uint32(0)
	codeOf, parents := make([]uint32, s.count), packed.Sequence(s.count)
	for stream := range codeOf {
		codeOf[stream] = unseen
	}
	type pair struct{ stream, code uint32 }
	split := map[pair]uint32{}
	of := s.spare
	for i, stream := range s.of {
		if i%pieceItems == 0 {
			s.meter.Spend(pieceItems)
		}
		code := codes[i]
		if codeOf[stream] == unseen {
			codeOf[stream] = code
		}
		if codeOf[stream] == code {
			of[i] = stream
			continue
		}
		if i > 0 && codes[i-1] == code && s.of[i-1] == stream {
			of[i] = of[i-1]
			continue
		}
		child, known := split[pair{stream, code}]
		if !known {
			if len(parents) == limit {
				return false
			}
			child = uint32(len(parents))
			split[pair{stream, code}] = child
			codeOf, parents = append(codeOf, code), append(parents, stream)
		}
		of[i] = child
	}
	for i := range s.codes {
		s.codes[i] = packed.Pick(s.codes[i], parents)
	}
	s.of, s.spare, s.count, s.codes = of, s.of, len(parents), append(s.codes, codeOf)
	return true
}

// sort numbers the streams so that those which share a value are mostly
// neighbours. The fields that joined last have the fewest values, and count most,
// after the one with the index major, unless that is -1.
func (s *streams) sort(major int) {
	order := packed.Sequence(s.count)
	for _, codes := range s.codes {
		packed.SortBy(order, codes)
	}
	if major >= 0 {
		packed.SortBy(order, s.codes[major])
	}
	for i := range s.codes {
		s.codes[i] = packed.Pick(s.codes[i], order)
	}
	packed.PickInto(s.of, packed.Inverse(order), s.of, s.meter)
}
