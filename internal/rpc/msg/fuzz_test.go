package msg

import (
	"bytes"
	"testing"
)

// Package wire fuzzes the messages. A count's table is opaque to it.
func FuzzTable(f *testing.F) {
	f.Add([]byte(Table{}.AppendRow("", false, []Cell{{-3, 1}, {9, 2}}).AppendRow("web-17", true, []Cell{{0, 300}})))
	rewrite := func(in Table) (out Table, err error) {
		err = in.Rows(new([]Cell), func(value []byte, present bool, cells []Cell) { out = out.AppendRow(string(value), present, cells) })
		return out, err
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if once, err := rewrite(data); err == nil {
			if twice, err := rewrite(once); err != nil || !bytes.Equal(once, twice) {
				t.Fatalf("%x came back as %x, %v", once, twice, err)
			}
		}
	})
}
