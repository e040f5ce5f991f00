package table

// Whole is the part of a Cursor that reads all of a column in the order in which it is stored, as a merge or a check does.
// That takes a fraction of the time that asking for each row would. Each room has an item for every row, and the
// result is either the room or a list of the table's own, which the caller must not change.
type Whole interface {
	// Entries calls visit with a column's entries, in order and a few at a time. They are valid only during the call.
	Entries(column int, visit func(values []string))
	// AllCodes returns the code of each row. The column is not Message.
	AllCodes(column int, room []uint32) []uint32
	// CodesByStream returns the code of each stream, or nil if the column has a code for each row.
	CodesByStream(column int) []uint32
	// AllStreams returns the stream of each row. Some column must have CodesByStream.
	AllStreams(room []uint32) []uint32
	// AllOrigins calls visit with every origin, a few at a time. It returns the place of each row's among them.
	AllOrigins(room []uint32, visit func(origins []Origin)) []uint32
}

// EntriesAtOnce is the most values that Entries passes in one call.
const EntriesAtOnce = 256
