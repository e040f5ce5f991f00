package gen

import (
	"time"
	"unsafe"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Batch holds generated records. Their strings and fields live in the Batch's
// own buffers, and stay valid until Reset. The zero value is ready to use.
type Batch struct {
	Records []line.Record
	fields  []line.Field
	text    []byte
}

// Reset empties the batch for reuse, which invalidates its records.
func (b *Batch) Reset() {
	b.Records, b.fields, b.text = b.Records[:0], b.fields[:0], b.text[:0]
}

// since returns the text written after the buffer had length start.
func (b *Batch) since(start int) string {
	return unsafe.String(unsafe.SliceData(b.text[start:]), len(b.text)-start)
}

func (b *Batch) addField(name, value string) {
	b.fields = append(b.fields, line.Field{Name: name, Value: value})
}

// AppendJSON appends the records as the body of an ingest request.
func (b *Batch) AppendJSON(dst []byte) []byte {
	var date []byte // up to the seconds, which neighbours mostly share
	var second int64
	for i := range b.Records {
		record := &b.Records[i]
		if s := record.Time / 1e9; date == nil || s != second {
			second, date = s, time.Unix(s, 0).UTC().AppendFormat(date[:0], time.RFC3339)
		}
		dst = append(append(dst, `{"time":"`...), date[:len(date)-1]...)
		dst = append(dst, ".000000000"...)
		for at, ns := len(dst)-1, uint32(record.Time%1e9); ns > 0; at, ns = at-1, ns/10 {
			dst[at] = byte('0' + ns%10)
		}
		dst = scan.AppendQuoted(append(dst, `Z","message":`...), record.Message)
		for _, f := range record.Fields {
			// Names never hold characters that need escaping.
			dst = append(append(dst, `,"`...), f.Name...)
			dst = scan.AppendQuoted(append(dst, `":`...), f.Value)
		}
		dst = append(dst, "}\n"...)
	}
	return dst
}
