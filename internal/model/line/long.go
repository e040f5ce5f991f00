package line

import "slices"

// Long is a line that is past MaxLineBytes, and so is stored in parts. It is immutable.
type Long struct {
	Whole Record
	// Cuts has each text that is spread over the parts, by its field's name, or by "" for the message.
	// Part i has the bytes from offset i up to offset i+1. Every part repeats the other fields.
	// If the parts are of one piece of a longer line, Whole also has text and fields from around that, which are in no part.
	Cuts map[string][]int
	// HeadBytes of the message are in no part, and some of the line may be left out after them.
	HeadBytes int
	// OpenKeys has the keys whose values start after those, and may run on into the parts. If it is empty, any may.
	OpenKeys string
	// Guessed names the fields that the line may rightly lack: they were read up to a cut, or from one as if a line began there.
	Guessed []string
}

// Part says how a record falls short of its line. It is zero for a record that is a whole line.
type Part struct {
	// Of is nil unless the record is a part of a long line, and Index then says which.
	Of    *Long
	Index int
	// Unlisted is nil if the line has no fields beyond those of the record, or of the long line.
	Unlisted *Unlisted
}

// MapWholes returns some parts as those of other lines, which change makes of theirs.
func MapWholes(parts []Part, change func(Record) Record) []Part {
	mapped, changed := slices.Clone(parts), map[*Long]*Long{}
	for i, p := range parts {
		if p.Of != nil && changed[p.Of] == nil {
			other := *p.Of
			other.Whole = change(other.Whole)
			changed[p.Of] = &other
		}
		mapped[i].Of = changed[p.Of]
	}
	return mapped
}
