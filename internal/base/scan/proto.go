package scan

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrProto is the fault of every malformed protobuf message.
var ErrProto = errors.New("the protobuf is malformed")

// Tag is a protobuf field's number and wire type. Matching on both makes a
// field of the wrong type an unknown field, as stock decoders do.
type Tag uint64

// A Tag is its field's number times Field, plus one of the wire types.
const (
	Field Tag = 8

	Varint  = Tag(protowire.VarintType)
	Fixed64 = Tag(protowire.Fixed64Type)
	Sized   = Tag(protowire.BytesType)
	Fixed32 = Tag(protowire.Fixed32Type)
)

// Proto reads the fields of one protobuf message:
//
//	for p := scan.NewProto(data, &failed); p.Next(); { switch p.Tag { ... } }
type Proto struct {
	Tag    Tag
	Number uint64 // the value of a field that is not Sized
	Data   string // the value of a Sized field

	rest   string
	failed *bool
}

// NewProto starts reading a message. A fault sets *failed, which the readers
// of nested messages can share.
func NewProto(message string, failed *bool) Proto { return Proto{rest: message, failed: failed} }

// Next moves to the next field, and reports whether there is one.
func (p *Proto) Next() bool {
	s := p.rest
	if s == "" {
		return false
	}
	// Nearly every field of a log record is a short string with a small number.
	if len(s) >= 2 && s[0]&0x87 == byte(Sized) && s[1] < 0x80 && int(s[1])+2 <= len(s) {
		end := int(s[1]) + 2
		p.Tag, p.Data, p.rest = Tag(s[0]), s[2:end], s[end:]
		return true
	}
	number, kind, n := protowire.ConsumeTag(Bytes(s))
	if n < 0 {
		*p.failed = true
		return false
	}
	s = s[n:]
	p.Tag = Tag(number)*Field + Tag(kind)
	switch Tag(kind) {
	case Varint:
		p.Number, n = protowire.ConsumeVarint(Bytes(s))
	case Fixed64:
		p.Number, n = protowire.ConsumeFixed64(Bytes(s))
	case Fixed32:
		var v uint32
		v, n = protowire.ConsumeFixed32(Bytes(s))
		p.Number = uint64(v)
	case Sized:
		var data []byte
		data, n = protowire.ConsumeBytes(Bytes(s))
		p.Data = String(data)
	default:
		n = -1 // groups, which no logging protocol has
	}
	if n < 0 {
		*p.failed = true
		return false
	}
	p.rest = s[n:]
	return true
}
