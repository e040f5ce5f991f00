package table

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// RareFields is a value of the column Rare: names and values in turn, each after its length.
// A field that few lines have so costs only its own bytes, however many such names there are.
type RareFields string

// AppendRare adds a field to such a value.
func AppendRare(dst []byte, f line.Field) []byte {
	dst = append(codec.AppendInt(dst, len(f.Name)), f.Name...)
	return append(codec.AppendInt(dst, len(f.Value)), f.Value...)
}

// All yields the fields, which share the value's memory.
func (v RareFields) All(yield func(line.Field) bool) {
	r := codec.NewReader(intern.Bytes(string(v)))
	for r.Len() > 0 {
		name := intern.String(r.Sized())
		if !yield(line.Field{Name: name, Value: intern.String(r.Sized())}) {
			return
		}
	}
}

// Get returns the value of the named field.
func (v RareFields) Get(name string) (value string, ok bool) {
	for f := range v.All {
		if f.Name == name {
			return f.Value, true
		}
	}
	return "", false
}

// NoteReceipts sets OnlyReceipts, given how many a table has. Each has one field, which is among the rare ones unless it has a column.
func NoteReceipts(columns []Column, receipts int64) {
	hasColumn := slices.ContainsFunc(columns[FirstField:], func(c Column) bool { return c.Name == deletion.TombstoneField })
	columns[Rare].OnlyReceipts = int64(columns[Rare].Rows) == receipts && !hasColumn
}

// MayBeRare reports whether the column Rare may have a field. An empty name stands for any field but a receipt's, whose value is no text.
// Many tables have that column for their receipts alone, and a search then passes over it.
func MayBeRare(columns []Column, field string) bool {
	return columns[Rare].Entries > 0 && (!columns[Rare].OnlyReceipts || field == deletion.TombstoneField)
}
