package msg

import "github.com/shardlight/shardlight/internal/model/pb"

// SliceHashes is how many hashes a value can have.
const SliceHashes = 1 << 32

// Slice is the values whose table.HashValue is at least From, and less than To. The lines
// with no value belong to the slice that starts at 0. The zero Slice stands for all lines.
type Slice struct{ From, To uint64 }

// Has reports whether a hash is in the slice.
func (s Slice) Has(hash uint32) bool {
	return s.To == 0 || s.From <= uint64(hash) && uint64(hash) < s.To
}

// Walk lists the fields.
func (s *Slice) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.From)
	pb.Uint(c, 2, &s.To)
}
