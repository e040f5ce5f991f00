package normal

import (
	"encoding/base64"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// amendments are what a decoder knows of the open record beyond its listing.
// They take effect after the record is measured. Few records have any.
type amendments struct {
	amended bool // some member below is set

	extra   []byte       // the listing's ExtraFields
	spilled []line.Field // the fields in extra

	texts       []decodedField
	messageText string   // the text of a message that is listed in base64
	own         []string // names whose fields before ownFrom are displaced
	ownFrom     int

	// object is a JSON record that is listed as text, with its time, level and
	// host at objectAt.
	object   string
	objectAt [2]int
	wrapper  string // the member that holds the record
}

// decodedField is the text of a field that is listed in base64.
type decodedField struct {
	at   int
	text string
}

// AddBytes adds a field of bytes, given in base64. Bytes that are text are
// stored as that text.
func (b *Builder) AddBytes(name, encoded string) {
	at := len(b.fields) - b.open
	b.Add(name, encoded)
	if text := b.textOfBase64(encoded); text != "" && at < len(b.fields)-b.open {
		b.texts, b.amended = append(b.texts, decodedField{at, text}), true
	}
}

// SetMessageBytes is SetMessage for bytes, given in base64.
func (b *Builder) SetMessageBytes(encoded string) {
	b.SetMessage(encoded)
	b.messageText, b.amended = b.textOfBase64(encoded), true
}

func (b *Builder) textOfBase64(encoded string) string {
	decoded, err := base64.StdEncoding.AppendDecode(b.Arena.Room(len(encoded)), scan.Bytes(encoded))
	if err != nil || !isText(scan.String(decoded)) {
		return ""
	}
	return b.Arena.Keep(decoded)
}

// isText reports whether bytes are UTF-8, with no control characters but those
// that lay out or colour text.
func isText(bytes string) bool {
	return utf8.ValidString(bytes) && !strings.ContainsFunc(bytes, func(r rune) bool {
		return unicode.IsControl(r) && !strings.ContainsRune("\t\n\r\x1b", r)
	})
}

// Unwrap says that the open record's document is inside the named member.
func (b *Builder) Unwrap(member string) { b.wrapper, b.amended = member, true }

// amend applies the amendments. The record may then be past the limits.
func (b *Builder) amend() {
	b.closeExtra()
	a := b.amendments
	b.amendments = amendments{}

	fields := b.fields[b.open:]
	for _, t := range a.texts {
		if t.at < len(fields) {
			fields[t.at].Value = t.text
		}
	}
	if a.messageText != "" {
		b.message = a.messageText
	}
	for i := range fields[:a.ownFrom] {
		if slices.Contains(a.own, fields[i].Name) {
			fields[i].Name = b.Arena.Dotted("attributes", fields[i].Name)
		}
	}
	if n := len(a.spilled); n > 0 && n <= maxSpilled {
		b.fields = append(b.fields[:len(b.fields)-1], a.spilled...) // in place of ExtraFields
	}
	if a.object != "" {
		b.rereadObject(a.object, a.objectAt)
	}
	if a.wrapper != "" {
		b.unwrapUpdate(a.wrapper)
	}
}
