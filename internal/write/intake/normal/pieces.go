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
	// Open is as line.Long's OpenKeys. Earlier releases of ship leave it empty.
	Open string `json:"open,omitempty"`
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
	return Surroundings{Head: strings.Clone(s.headOf(piece)), Before: strings.Clone(before), Open: s.openKeysAfter(piece)}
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
	long := &line.Long{Whole: piece.Whole, Cuts: map[string][]int{}, HeadBytes: len(s.Head), OpenKeys: s.Open}
	long.Whole.Message, long.Whole.Fields = start+piece.Whole.Message+s.After, slices.Clone(piece.Whole.Fields)
	for name, offsets := range piece.Cuts {
		long.Cuts[name] = slices.Clone(offsets)
	}
	for i := range long.Cuts[""] {
		long.Cuts[""][i] += len(start)
	}
	head := s.headOf(piece.Whole.Message)
	ofHead := fieldsOf(head)
	for _, f := range ofHead {
		if value, has := piece.Whole.Field(f.Name); has && value == f.Value {
			continue
		} else if has || f.Name == b.header.Name {
			f.Name += SecondSuffix
		}
		if indexOf(long.Whole.Fields, f.Name) >= 0 {
			continue
		}
		long.Whole.Fields = append(long.Whole.Fields, f)
		if f.Value != "" && strings.HasSuffix(strings.TrimRight(head, " \t,"), f.Value) { // It may go on.
			long.Guessed = append(long.Guessed, f.Name)
		}
	}
	if s.Head != "" {
		for _, f := range fieldsOf(piece.Whole.Message) {
			if slices.Contains(piece.Whole.Fields, f) && !slices.Contains(ofHead, f) {
				long.Guessed = append(long.Guessed, f.Name)
			}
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
func (s Surroundings) Fields(piece string) []line.Field { return fieldsOf(s.headOf(piece)) }

// fieldsOf returns those that a text gives by itself.
func fieldsOf(text string) (fields []line.Field) {
	for _, o := range Origins(text) {
		fields = append(fields, line.Field{Name: strings.Clone(o.Name), Value: strings.Clone(o.Value)})
	}
	return fields
}
