package block

import (
	"encoding/binary"
	"math"

	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// A head is everything but a block's headers, rows and planes. The layout is
// in docs/formats/segment.md.

// These bound what damaged counts can make a decoder allocate. No batch within
// line.MaxBatchBytes comes near them.
const (
	maxPlaneBytes = 64 << 20
	maxValues     = 4 << 20
)

func appendLengths(dst []byte, s *Strings) []byte {
	dst = codec.AppendInt(dst, s.Len())
	for i := range s.Len() {
		dst = codec.AppendInt(dst, s.ends[i+1]-s.ends[i])
	}
	return dst
}

func readStrings(r *codec.Reader, text []byte) Strings {
	s := Strings{text, make([]uint32, r.Count()+1)}
	for i := range s.Len() {
		s.ends[i+1] = s.ends[i] + uint32(r.Int(len(text)-int(s.ends[i])))
	}
	return s
}

// appendHead appends the head. pageOf gives each part's page.
func (b *Block) appendHead(dst []byte, patterns *Strings, pageOf []uint16, pages int, effort codec.Effort) []byte {
	h := make([]byte, 0, 64+2*b.Patterns.Len()+3*len(b.Commons)+2*len(b.choices)+4*len(b.Parts)+4*len(b.columns))
	h = codec.AppendInt(binary.AppendVarint(h, b.MinTime), uint64(b.MaxTime-b.MinTime))
	h = appendLengths(appendLengths(h, &b.Names), patterns)
	for _, n := range [...]int{len(b.Headers), len(b.Commons), len(b.Groups), len(b.Parts), len(b.choices), len(b.columns), pages} {
		h = codec.AppendInt(h, n)
	}
	for batch := range b.Headers {
		h = codec.AppendInt(codec.AppendInt(h, b.Spans[batch+1].Row-b.Spans[batch].Row), len(b.CommonsOf(batch)))
		for _, c := range b.CommonsOf(batch) {
			h = codec.AppendInt(codec.AppendInt(h, c.Name), c.Pattern)
		}
	}
	var unused uint32 // the pattern after the highest so far
	for _, g := range b.Groups {
		h = codec.AppendInt(codec.AppendInt(h, g.End-g.Start-1), g.EndPart-g.FirstPart-1)
		h = binary.LittleEndian.AppendUint16(h, g.kin)
		for i := g.FirstPart; i < g.EndPart; i++ {
			p := &b.Parts[i]
			h = codec.AppendInt(codec.AppendInt(codec.AppendInt(h, p.Name), pageOf[i]), p.endChoice-p.firstChoice-1)
			for _, choice := range b.Choices(p) {
				if choice == unused {
					h = append(h, 0)
				} else {
					h = codec.AppendInt(h, choice+1)
				}
				unused = max(unused, choice+1)
			}
			for _, c := range b.Columns(p) {
				h = codec.AppendInt(append(h, c.Varying), c.Fixed)
			}
		}
	}
	return codec.AppendText(codec.AppendText(codec.AppendText(dst, b.Names.text, effort), patterns.text, effort), h, effort)
}

// readHead reads what appendHead wrote, and checks every index in it. It
// also says whether any pattern is a stub.
func readHead(in *codec.Reader) (b *Block, stubs bool, err error) {
	names, patterns := in.Text(), in.Text()
	r := codec.NewReader(in.Text())
	b = &Block{}
	b.MinTime = r.Signed()
	b.MaxTime = b.MinTime + int64(r.Uint())
	b.Names, b.Patterns = readStrings(&r, names), readStrings(&r, patterns)
	for i := range b.Patterns.Len() {
		if p := b.Pattern(uint32(i)); isStub(string(p)) && p.Slots() <= stubFlag+pattern.MaxSlots {
			stubs = true
		} else if !p.Valid() {
			r.Fail()
		}
	}
	b.Spans = make([]Span, r.Int(min(MaxBatches, r.Len()))+1)
	b.Commons, b.Groups, b.Parts = make([]Common, 0, r.Count()), make([]Group, r.Count()), make([]Part, 0, r.Count())
	b.choices, b.columns = make([]uint32, 0, r.Count()), make([]Column, 0, r.Count())
	b.pages = make([]page, r.Int(min(math.MaxUint16, cap(b.Parts)+1)))
	b.readSpans(&r)
	if b.readGroups(&r) != b.Lines || b.MaxTime < b.MinTime || b.Names.Len() == 0 {
		r.Fail()
	}
	return b, stubs, r.Close("block head")
}

func (b *Block) readSpans(r *codec.Reader) {
	for batch := 1; batch < len(b.Spans); batch++ {
		b.Lines += r.Int(MaxLines - b.Lines)
		for range r.Int(cap(b.Commons) - len(b.Commons)) {
			c := Common{uint32(r.Int(b.Names.Len() - 1)), uint32(r.Int(b.Patterns.Len() - 1))}
			if r.Failed() || b.Pattern(c.Pattern).Slots() > 0 {
				r.Fail()
				return
			}
			b.Commons = append(b.Commons, c)
		}
		b.Spans[batch] = Span{uint32(b.Lines), uint32(len(b.Commons))}
	}
}

// readGroups returns the number of lines in the groups.
func (b *Block) readGroups(r *codec.Reader) (lines int) {
	var unused uint32
	planeBytes := 0
	for i := range b.Groups {
		size, parts := r.Int(b.Lines-lines-1)+1, r.Int(cap(b.Parts)-len(b.Parts)-1)+1
		b.Groups[i] = Group{uint32(lines), uint32(lines + size), uint32(len(b.Parts)), uint32(len(b.Parts) + parts), uint16(r.Byte()) | uint16(r.Byte())<<8}
		lines += size
		for range parts {
			p := Part{Name: uint32(r.Int(b.Names.Len() - 1)), Group: uint32(i), page: uint16(r.Int(len(b.pages) - 1))}
			if unused = b.readChoices(r, &p, size, unused); r.Failed() {
				return 0
			}
			p.firstColumn = uint32(len(b.columns))
			for range 1 + p.Slots {
				c := Column{Varying: r.Byte(), Fixed: r.Uint()}
				if planeBytes += b.pages[p.page].place(&c, size); planeBytes > maxPlaneBytes || c.Fixed&byteMasks[c.Varying] != 0 {
					r.Fail()
				}
				b.columns = append(b.columns, c)
			}
			b.Parts = append(b.Parts, p)
		}
	}
	return lines
}

func (b *Block) readChoices(r *codec.Reader, p *Part, lines int, unused uint32) uint32 {
	p.firstChoice = uint32(len(b.choices))
	for i := range r.Int(lines-1) + 1 {
		choice := unused
		if n := r.Int(b.Patterns.Len()); n > 0 {
			choice = uint32(n - 1)
		}
		if r.Failed() || int(choice) >= b.Patterns.Len() {
			r.Fail()
			break
		}
		slots := uint8(b.Pattern(choice).Slots()) &^ stubFlag
		if i > 0 && slots != p.Slots {
			r.Fail()
		}
		p.Slots, b.choices, unused = slots, append(b.choices, choice), max(unused, choice+1)
	}
	p.endChoice = uint32(len(b.choices))
	return unused
}
