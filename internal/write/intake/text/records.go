package text

import (
	"iter"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// ExportMember is the one name that shows a wrapped list to be log records. A program may print a list under any other.
const ExportMember = "Records"

// RecordsOf yields the objects of a JSON array of records. The array may stand alone, or be
// the only member of an object, as in {"Records":[…]}. For any other text it returns nil.
// In an array that stands alone and is mostly objects, an odd element is yielded like the rest.
func RecordsOf(text string, arena *scan.Arena) iter.Seq[string] {
	if !eachRecord(text, arena, func(string) bool { return true }) {
		return nil
	}
	return func(yield func(string) bool) { eachRecord(text, arena, yield) }
}

// eachRecord passes on the objects of an array while yield returns true, and reports whether text was such an array.
func eachRecord(text string, arena *scan.Arena, yield func(string) bool) bool {
	j := scan.NewJSON(text, arena)
	wrapped := j.Peek() == '{'
	// An OTLP export has this shape too, but its elements are not records.
	if wrapped && (!j.Enter('{') || j.Key() == "resourceLogs") || j.Peek() != '[' || !j.Enter('[') {
		return false
	}
	j.NonFinite, j.LooseStrings = !wrapped, !wrapped
	elements, others := 0, 0
	for ok := true; ok; ok = j.More(']') {
		elements++
		if j.Peek() != '{' {
			others++
		}
		if wrapped && others > 0 || !yield(j.Raw()) {
			return false
		}
	}
	return 2*others < elements && (!wrapped || !j.More('}')) && j.Done()
}
