package normal

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// A piece comes with headBytes of its line's start, and MarginBytes from beyond each of its ends.
const headBytes, MarginBytes = 64 << 10, 16 << 10

// Surroundings is text from around one piece of a line that is too long to be read whole. The rules see it, and it is not stored.
type Surroundings struct {
	// Head is the line's start. Head and Before are empty for the first piece, and After for the last.
	Head   string `json:"head,omitempty"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

// CutPiece returns a prefix of a text that leaves room for a margin, and that margin.
func CutPiece(text string) (piece, after string) {
	piece, rest := Cut(text, len(text)-MarginBytes)
	after, _ = Cut(rest, MarginBytes-1)
	return piece, after
}

// Next returns those of the piece that follows one with s, but for After.
func (s Surroundings) Next(piece string) Surroundings {
	before := piece
	if start := len(piece) - MarginBytes; start > 0 {
		_, before = Cut(piece, start)
	}
	return Surroundings{Head: strings.Clone(s.headOf(piece)), Before: strings.Clone(before)}
}

func (s Surroundings) headOf(piece string) string {
	if s.Head != "" {
		return s.Head
	}
	head, _ := Cut(piece, headBytes)
	return head
}

// surroundingsName begins the name of a JSON line's first member, which goes on with the Surroundings as JSON. Its value
// is null, so a gateway of any release stores nothing of it, and measures the line without it.
const surroundingsName = "line_surroundings "

// AppendMember appends that member, and a comma.
func (s Surroundings) AppendMember(out []byte) []byte {
	encoded, _ := json.Marshal(s) // Strings always encode.
	return append(scan.AppendQuoted(out, surroundingsName+string(encoded)), ":null,"...)
}

func (b *Builder) readSurroundings(document string) {
	if !strings.HasPrefix(document, `{"`+surroundingsName) {
		return
	}
	var s Surroundings
	j := scan.NewJSON(document[1:], &b.Arena)
	if json.Unmarshal([]byte(strings.TrimPrefix(j.String(), surroundingsName)), &s) == nil {
		b.Surround(s)
	}
}

// Surround says that the open record's message is a piece of a line.
func (b *Builder) Surround(s Surroundings) { b.surroundings = &s }

// surrounded returns a piece as the rules are to see it.
func (b *Builder) surrounded(piece *line.Long, s *Surroundings) *line.Long {
	start := s.Before
	if s.Head != "" {
		start = s.Head + " " + s.Before
	}
	long := &line.Long{Whole: piece.Whole, Cuts: map[string][]int{}, HeadBytes: len(s.Head)}
	long.Whole.Message, long.Whole.Fields = start+piece.Whole.Message+s.After, slices.Clone(piece.Whole.Fields)
	for name, offsets := range piece.Cuts {
		long.Cuts[name] = slices.Clone(offsets)
	}
	for i := range long.Cuts[""] {
		long.Cuts[""][i] += len(start)
	}
	for _, f := range s.Fields(piece.Whole.Message) {
		if indexOf(piece.Whole.Fields, f.Name) < 0 && f.Name != b.header.Name {
			long.Whole.Fields = append(long.Whole.Fields, f)
		}
	}
	return long
}

// inOnePart returns a record that needs no cut as a long line, whose first field numbers the parts.
func inOnePart(record line.Record) *line.Long {
	record.Fields = append([]line.Field{{Name: LinePart}}, record.Fields...)
	return &line.Long{Whole: record, Cuts: map[string][]int{"": {0, len(record.Message)}}}
}

// Fields returns those at the start of a piece's line.
func (s Surroundings) Fields(piece string) (fields []line.Field) {
	const anyTime = 1e18
	head := s.headOf(piece)
	decode := func(b *Builder) error {
		b.SetTime(anyTime)
		b.SetMessage(head)
		b.End()
		return nil
	}
	_, _ = Run(Options{InputBytes: len(head)}, decode, func(chunk Chunk) error { // A failure finds none.
		for _, f := range chunk.Records[0].Fields {
			fields = append(fields, line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)})
		}
		return nil
	})
	return fields
}
