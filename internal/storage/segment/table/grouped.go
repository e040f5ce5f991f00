package table

// Grouped is a Cursor on a table that stores some messages by their pattern. Each row is in
// one group or one ungrouped range. All ranges are from <= row < to, and come in ascending order.
type Grouped interface {
	// MessageGroups visits each group that is wanted. The example is a message
	// that differs from the group's own only in its variable words. It is valid only during the call.
	MessageGroups(wanted func(from, to int) bool, visit func(from, to int, example []byte))
	// UngroupedMessages visits the other rows.
	UngroupedMessages(visit func(from, to int))
}
