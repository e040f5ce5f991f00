package shardmap

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Span is the times with First <= time <= Last, in Unix nanoseconds after 1970.
type Span struct{ First, Last int64 }

// Has reports whether the time lies in the span.
func (s Span) Has(time int64) bool { return s.First <= time && time <= s.Last }

// Walk implements pb.Walker.
func (s *Span) Walk(c *pb.Codec) {
	pb.Int(c, 1, &s.First)
	pb.Int(c, 2, &s.Last)
}

// AddSpan makes spans, which are in order and apart, cover one more.
// It joins the closest two if there would be over most.
func AddSpan(spans []Span, added Span, most int) []Span {
	at, _ := slices.BinarySearchFunc(spans, added, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	spans = slices.Insert(spans, at, added)
	gapAfter := func(i int) int64 { return spans[i+1].First - spans[i].Last }
	for len(spans) > 1 {
		closest := 0
		for i := range len(spans) - 1 {
			if gapAfter(i) < gapAfter(closest) {
				closest = i
			}
		}
		if len(spans) <= most && gapAfter(closest) > 0 {
			break
		}
		spans[closest].Last = max(spans[closest].Last, spans[closest+1].Last)
		spans = slices.Delete(spans, closest+1, closest+2)
	}
	return spans
}

// FewSpans is a list of spans that can be compared. Its unused places are zero, and come last.
type FewSpans [4]Span

// All returns the spans in order of time.
func (f *FewSpans) All() []Span {
	if unused := slices.Index(f[:], Span{}); unused >= 0 {
		return f[:unused]
	}
	return f[:]
}

// Add covers one more time, which must be after the start of 1970.
func (f *FewSpans) Add(time int64) {
	var room [len(f) + 1]Span
	spans := AddSpan(append(room[:0], f.All()...), Span{time, time}, len(f))
	*f = FewSpans{}
	copy(f[:], spans)
}

// Field walks the spans as a repeated field of a larger message.
func (f *FewSpans) Field(c *pb.Codec, num pb.Number) {
	spans := slices.Clone(f.All())
	pb.Structs(c, num, &spans)
	if c.Decoding() {
		copy(f[:], spans)
	}
}
