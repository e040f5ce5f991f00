package msg

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// MaxDictionaryValues bounds a dictionary. Before shardmap.VersionLargeDictionaries, SmallDictionaryValues does.
const MaxDictionaryValues, SmallDictionaryValues = 1 << 16, 1 << 14

// Dictionary names a gateway's list of a field's values, which only grows. A node that has the list
// gives those values' counts by their places in it. So a count of 4,000 hosts is a few kilobytes at most.
type Dictionary struct {
	// ID is random, or 0 for no dictionary.
	ID uint64
	// Length is how many of the values the reply may refer to.
	Length int
	// More has the values from the place From on, for a node that may lack them.
	From int
	More []string
	// Bytes is the credit for the PackedCounts. Past it, none are given.
	Bytes int
}

// Walk lists the fields.
func (d *Dictionary) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &d.ID)
	pb.Uint(c, 2, &d.Length)
	pb.Uint(c, 3, &d.From)
	pb.Strings(c, 4, &d.More)
	pb.Uint(c, 5, &d.Bytes)
}

// PackedCounts has a count for each place in a Dictionary, in groups of PackedGroup. Groups that are left out have only zeros.
//
//	| groups left out before this one: 3 high bits | width: 5 low bits | 8 counts of that many bits, from the lowest bit on |
type PackedCounts []byte

const (
	// PackedGroup counts take as many bytes as each does bits.
	PackedGroup = 8
	// MaxPackedCount is the largest that can be packed.
	MaxPackedCount = 1<<widthMask - 1

	widthBits, widthMask, maxSkipped = 5, 1<<5 - 1, 7
)

// PackCounts appends counts, whose number is a multiple of PackedGroup.
func PackCounts(p PackedCounts, counts []uint32) PackedCounts {
	for skipped := 0; len(counts) > 0; counts = counts[PackedGroup:] {
		g := (*[PackedGroup]uint32)(counts)
		width := bits.Len32(g[0] | g[1] | g[2] | g[3] | g[4] | g[5] | g[6] | g[7])
		if width == 0 {
			skipped++
			continue
		}
		for ; skipped > maxSkipped; skipped -= maxSkipped + 1 {
			p = append(p, maxSkipped<<widthBits)
		}
		p, skipped = append(p, byte(skipped<<widthBits|width)), 0
		end, pending, filled := len(p)+width, uint64(0), 0
		for _, count := range g {
			pending |= uint64(count) << filled
			filled += width
			if filled >= 32 {
				p, pending, filled = binary.LittleEndian.AppendUint32(p, uint32(pending)), pending>>32, filled-32
			}
		}
		p = binary.LittleEndian.AppendUint32(p, uint32(pending))[:end]
	}
	return p
}

// PackedPlaces rounds a dictionary's length up to whole groups.
func PackedPlaces(length int) int { return (length + PackedGroup - 1) / PackedGroup * PackedGroup }

// Check refuses counts that are cut short, or go past so many places. It returns a number that no count exceeds.
func (p PackedCounts) Check(places int) (most uint64, err error) {
	at, groups, widest := 0, 0, byte(0)
	for at < len(p) {
		width := p[at] & widthMask
		at, groups, widest = at+1+int(width), groups+1+int(p[at]>>widthBits), max(widest, width)
	}
	if at > len(p) || groups*PackedGroup > places {
		return 0, pb.ErrMalformed
	}
	return 1<<widest - 1, nil
}

// AddTo adds each count to the sum in its place. The counts must have passed Check for that many.
func (p PackedCounts) AddTo(sums []uint64) {
	p, sums = p.addByVectors(sums)
	p.addPlainly(sums)
}

func (p PackedCounts) addPlainly(sums []uint64) {
	var last [widthMask + 8]byte // Loads are of eight bytes, and may pass a group's end.
	for len(p) > 0 {
		sums = sums[int(p[0]>>widthBits)*PackedGroup:]
		width, body, g := uint(p[0]&widthMask), p[1:], (*[PackedGroup]uint64)(sums)
		p, sums = body[width:], sums[PackedGroup:]
		if len(body) < len(last) {
			copy(last[:], body)
			body = last[:]
		}
		mask := uint64(1)<<width - 1
		if width > 16 {
			for i := range uint(PackedGroup) {
				g[i] += binary.LittleEndian.Uint64(body[i*width/8:]) >> (i * width % 8) & mask
			}
			continue
		}
		low, high := binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[width/2:])>>(width%2*4)
		g[0], g[4], low, high = g[0]+low&mask, g[4]+high&mask, low>>width, high>>width
		g[1], g[5], low, high = g[1]+low&mask, g[5]+high&mask, low>>width, high>>width
		g[2], g[6], low, high = g[2]+low&mask, g[6]+high&mask, low>>width, high>>width
		g[3], g[7] = g[3]+low&mask, g[7]+high&mask
	}
}
