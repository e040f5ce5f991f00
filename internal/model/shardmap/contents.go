package shardmap

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// maxSlices bounds the size of a Contents.
const maxSlices = 32

// Contents is the fingerprint of a set of batches. A range of arrivals does not name one: a backup reads
// each shard at its own moment, and a cluster can get a batch long after its arrival.
type Contents struct {
	// First and Last are the earliest and the latest arrival.
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	// Sums has one sum for each slice of that time, so that a backup with other batches differs only where it has them.
	Sums []uint64 `json:"sums"`
}

// Walk implements pb.Walker.
func (c *Contents) Walk(codec *pb.Codec) {
	pb.Int(codec, 1, &c.First)
	pb.Int(codec, 2, &c.Last)
	pb.Uints(codec, 3, &c.Sums)
}

func (c Contents) equal(other Contents) bool {
	return c.First == other.First && c.Last == other.Last && slices.Equal(c.Sums, other.Sums)
}

// shift is the logarithm of a slice's length. Slices are aligned, so longer ones are made by joining shorter ones.
func (c Contents) shift() (shift int) {
	for uint64(c.Last>>shift-c.First>>shift) >= maxSlices && shift < 63 {
		shift++
	}
	return shift
}

func (c Contents) index(arrival int64) int {
	shift := c.shift()
	return int(arrival>>shift - c.First>>shift)
}

// Slice returns the arrivals that Sums[i] is of. The first is included, and the second is not.
func (c Contents) Slice(i int) (from, until int64) {
	shift := c.shift()
	at := c.First>>shift + int64(i)
	return max(c.First, at<<shift), min(c.Last+1, (at+1)<<shift)
}

// Blank returns the contents of no batch, in the same slices.
func (c Contents) Blank() Contents {
	c.Sums = make([]uint64, max(0, c.index(c.Last)+1))
	return c
}

// Add adds a batch, and stretches the slices to reach it.
func (c *Contents) Add(id line.BatchID, arrival int64) {
	if len(c.Sums) == 0 {
		*c = Contents{First: arrival, Last: arrival}.Blank()
	}
	if arrival < c.First || arrival > c.Last {
		wider := Contents{First: min(c.First, arrival), Last: max(c.Last, arrival)}.Blank()
		for i, sum := range c.Sums {
			from, _ := c.Slice(i)
			wider.Sums[wider.index(from)] += sum
		}
		*c = wider
	}
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(id[:], uint64(arrival)))
	c.Sums[c.index(arrival)] += binary.LittleEndian.Uint64(hash[:])
}
