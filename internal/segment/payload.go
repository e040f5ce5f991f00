package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/shardlight/shardlight/internal/line"
)

// EncodeBatch returns the payload of a line.Batch. It keeps nothing of records.
func EncodeBatch(records []line.Record) []byte {
	b := binary.AppendUvarint(nil, uint64(len(records)))
	str := func(s string) { b = append(binary.AppendUvarint(b, uint64(len(s))), s...) }
	for i := range records {
		r := &records[i]
		b = binary.AppendUvarint(b, uint64(r.Time))
		str(r.Message)
		b = binary.AppendUvarint(b, uint64(len(r.Fields)))
		for _, f := range r.Fields {
			str(f.Name)
			str(f.Value)
		}
	}
	return b
}

// DecodeBatch is the inverse of EncodeBatch, but for the order of fields.
func DecodeBatch(payload []byte) ([]line.Record, error) {
	b, bad := payload, false
	num := func() uint64 {
		v, n := binary.Uvarint(b)
		if n <= 0 {
			bad = true
			return 0
		}
		b = b[n:]
		return v
	}
	str := func() string {
		n := num()
		if n > uint64(len(b)) {
			bad = true
			return ""
		}
		s := string(b[:n])
		b = b[n:]
		return s
	}
	var records []line.Record
	for n := num(); n > 0 && !bad; n-- {
		r := line.Record{Time: int64(num()), Message: str()}
		for k := num(); k > 0 && !bad; k-- {
			r.Fields = append(r.Fields, line.Field{Name: str(), Value: str()})
		}
		records = append(records, r)
	}
	if bad {
		return nil, fmt.Errorf("batch payload: %w", ErrCorrupt)
	}
	return records, nil
}

// CheckPayload reports whether payload can be decoded.
func CheckPayload(payload []byte) error {
	_, err := DecodeBatch(payload)
	return err
}
