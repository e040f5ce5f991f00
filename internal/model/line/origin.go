package line

// SecondSuffix ends the name of a value that has lost its own name to another source's.
const SecondSuffix = "_2"

// Origin is a field that ingest reads from a text.
type Origin struct {
	Field
	// At is the offset of the value in the text, or -1 if it had to be decoded or composed.
	At int
}
