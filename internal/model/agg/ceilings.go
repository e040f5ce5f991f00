package agg

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
)

// The groups with the highest sums can be found without moving the others. Groups fall into Partitions by the hash of their value.
// A partition's ceiling is at least the sum of all its positive numbers, so no group in it has a higher sum. Ceilings add up over shards as sums do.

// Partitions is how many there are. One cell has the ceilings of blockSize of them, and its key is its number in two bytes, little-endian.
const Partitions, blockSize = 1 << 20, 64

// PartitionOf returns the partition of the group whose value has this Hash.
func PartitionOf(hash uint64) uint32 { return uint32(hash % Partitions) }

// AbsentPartition is that of the lines with no value.
var AbsentPartition = PartitionOf(xxh3.HashString(""))

// PartitionSet has a bit for each partition.
type PartitionSet [Partitions / 64]uint64

// NewPartitionSet returns the set of the partitions in a list, which has four bytes for each, little-endian. It is nil if there are none.
func NewPartitionSet(list string) *PartitionSet {
	if list == "" {
		return nil
	}
	set := new(PartitionSet)
	for ; len(list) >= 4; list = list[4:] {
		partition := binary.LittleEndian.Uint32([]byte(list[:4])) % Partitions
		set[partition/64] |= 1 << (partition % 64)
	}
	return set
}

// Has reports whether a partition is in the set.
func (s *PartitionSet) Has(partition uint32) bool { return s[partition/64]>>(partition%64)&1 != 0 }

func (s *PartitionSet) hasKey(key string) bool {
	value, _ := FirstOfKey(key)
	return s.Has(PartitionOf(xxh3.HashString(value)))
}

// ForCeilings returns the plan whose cells have the ceilings of p's first function. It is nil unless that is a sum, by the stored values of one field.
func (p *Plan) ForCeilings() *Plan {
	if p.Functions[0].Name != "sum" || len(p.By) != 1 || p.IsBinned(0) || FoldsCase(p.Fields[0]) || p.Fields[0] == query.MessageField || len(p.Query.Stages) > 0 ||
		slices.Contains(p.Fields, query.ClusterField) { // That takes a stage on the nodes.
		return nil
	}
	own := *p
	own.FindsCeilings, own.NeedsKeys, own.Inputs, own.columns = true, false, p.Inputs[:1], nil
	own.slots = []function{{newList: newList[ceilings], takes: numbers}}
	return &own
}

// ceilings is the state of one block of partitions. Every step rounds up. Those above 0 are encoded as the upper half of a float32.
//
//	| a bit for each that is above 0, in 8 bytes | 2 bytes | 2 bytes ...    all little-endian
type ceilings [blockSize]float32

const infiniteBits = 0x7f800000

func (c *ceilings) raise(i uint32, by float64) {
	c[i] = math.Float32frombits(min(math.Float32bits(float32(float64(c[i])+by))+1, infiniteBits))
}

// Add does nothing, since a value does not say whose it is. See Table.RaiseCeilings.
func (*ceilings) Add(*Value, uint32) {}

func (c *ceilings) Bytes() int { return 4 * len(c) }

func (c *ceilings) Append(dst []byte) []byte {
	start, present := len(dst), uint64(0)
	dst = binary.LittleEndian.AppendUint64(dst, 0)
	for i, ceiling := range c {
		if ceiling > 0 {
			present |= 1 << i
			dst = binary.LittleEndian.AppendUint16(dst, uint16((math.Float32bits(ceiling)+math.MaxUint16)>>16))
		}
	}
	binary.LittleEndian.PutUint64(dst[start:], present)
	return dst
}

func (c *ceilings) Merge(encoded []byte) error {
	if len(encoded) < 8 || len(encoded) != 8+2*bits.OnesCount64(binary.LittleEndian.Uint64(encoded)) {
		return ErrMalformed
	}
	for present, rest := binary.LittleEndian.Uint64(encoded), encoded[8:]; present != 0; present, rest = present&(present-1), rest[2:] {
		by := math.Float32frombits(min(uint32(binary.LittleEndian.Uint16(rest))<<16, infiniteBits))
		c.raise(uint32(bits.TrailingZeros64(present)), float64(by))
	}
	return nil
}

// RaiseCeilings adds a number, which is not negative, to each of some partitions, in a table whose plan FindsCeilings.
func (t *Table) RaiseCeilings(partitions []uint32, numbers []float64) {
	const worthListing = 1024
	if t.blocks == nil && t.Len() >= worthListing {
		t.blocks = make([]int32, Partitions/blockSize)
	}
	list := t.states[0].(*listOf[ceilings, *ceilings])
	for i, partition := range partitions {
		if cell := t.cellOfBlock(partition / blockSize); cell != None {
			list.at(cell).raise(partition%blockSize, numbers[i])
		}
	}
}

func (t *Table) cellOfBlock(block uint32) int {
	if t.blocks != nil && t.blocks[block] != 0 {
		return int(t.blocks[block]) - 1
	}
	cell := t.AddLines(scan.String([]byte{byte(block), byte(block >> 8)}), 0, 0)
	if t.blocks != nil {
		t.blocks[block] = int32(cell + 1)
	}
	return cell
}

// Ceilings yields each partition whose ceiling is above 0, with that, from a table whose plan FindsCeilings.
func (t *Table) Ceilings(yield func(partition uint32, ceiling float32) bool) {
	for cell := range t.All {
		var key [2]byte
		copy(key[:], t.Key(cell))
		first := uint32(binary.LittleEndian.Uint16(key[:])) * blockSize
		for i, ceiling := range t.State(cell, 0).(*ceilings) {
			if ceiling > 0 && !yield(first+uint32(i), ceiling) {
				return
			}
		}
	}
}
