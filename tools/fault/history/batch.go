package history

import (
	"math/rand/v2"
	"strconv"
	"time"
)

// Orders is how many distinct order numbers the lines mention.
const Orders = 64

// Lateness is the most that a line's timestamp lies before its batch's.
const Lateness = 20 * time.Second

// Batch is one ingest request. Its lines follow from it and the header.
type Batch struct {
	Number int
	Sender int
	Size   int
	// Base is the time around which the timestamps lie, in Unix nanoseconds.
	Base int64
	// Keyed batches carry an Idempotency-Key. Others are never sent twice.
	Keyed bool `json:",omitempty"`
	// Bulk batches are too large to follow line by line, so they form a run of
	// their own, which is only counted. All their lines have the time Base.
	Bulk bool `json:",omitempty"`
	// Dataset is empty for the default one.
	Dataset string `json:",omitempty"`
	// Remote batches go to the other cluster.
	Remote bool `json:",omitempty"`
}

// Line is one log line, before it is spelled out.
type Line struct {
	Time          int64
	Batch, Index  int32
	Sender        int16
	Order         uint8
	Error, Remote bool
}

// Line returns line i of b. Most timestamps are shared, within the batch and
// with other batches. Some are unique, and some late.
func (h *Header) Line(b *Batch, i int) Line {
	r := rand.NewPCG(h.Seed+uint64(i)*0x9e3779b97f4a7c15, uint64(b.Number))
	l := Line{Time: b.Base, Batch: int32(b.Number), Index: int32(i), Sender: int16(b.Sender), Order: uint8(r.Uint64() % Orders), Error: r.Uint64()%8 == 0, Remote: b.Remote}
	switch kind, amount := r.Uint64()%10, int64(r.Uint64()>>1); {
	case b.Bulk:
	case kind < 7:
		l.Time -= amount % 4 * int64(time.Millisecond)
	case kind < 9:
		l.Time -= amount % int64(50*time.Millisecond)
	default:
		l.Time -= amount % int64(Lateness)
	}
	return l
}

// Message is the line's text, which begins with its batch and its place in it.
func (l Line) Message() string { return string(l.appendMessage(nil)) }

func (l Line) appendMessage(text []byte) []byte {
	noise := rand.NewPCG(uint64(l.Batch), uint64(l.Index)).Uint64()
	text = strconv.AppendInt(text, int64(l.Batch), 10)
	text = strconv.AppendInt(append(text, '/'), int64(l.Index), 10)
	text = append(append(text, " payment for order "...), orderName(int(l.Order))...)
	text = strconv.AppendUint(append(text, " trace t"...), noise, 16)
	for range noise % 8 {
		text = append(text, " waiting for the card network"...)
	}
	return text
}

// FieldNames lists the fields that Field knows. Every line also has "run".
var FieldNames = []string{"level", "host", "batch"}

// Field returns the value of one of FieldNames.
func (l Line) Field(name string) string {
	switch {
	case name == "host":
		return "h" + strconv.Itoa(int(l.Sender))
	case name == "batch":
		return strconv.Itoa(int(l.Batch))
	case l.Error:
		return "error"
	}
	return "info"
}

func orderName(order int) string { return "88-" + strconv.Itoa(4100+order) }

// RunOf is the value of the "run" field, in bulk lines or in the others.
func (h *Header) RunOf(bulk bool) string {
	if bulk {
		return h.Run + "bulk"
	}
	return h.Run
}

// Body spells b as a request. None of its text needs escaping.
func (h *Header) Body(b *Batch) []byte {
	body := make([]byte, 0, b.Size*330)
	for i := range b.Size {
		l := h.Line(b, i)
		body = time.Unix(0, l.Time).UTC().AppendFormat(append(body, `{"time":"`...), time.RFC3339Nano)
		body = l.appendMessage(append(body, `","message":"`...))
		for _, name := range FieldNames {
			body = append(body, `","`+name+`":"`+l.Field(name)...)
		}
		body = append(body, `","run":"`+h.RunOf(b.Bulk)+"\"}\n"...)
	}
	return body
}
