package line

// MaxLineBytes bounds a record's message plus its fields' names and values.
// Intake saves a longer line as several records.
const MaxLineBytes = 1 << 20

// Field is one named value of a line. Both strings may hold invalid UTF-8.
type Field struct {
	Name, Value string
}

// Record is what a sender said: a line before it has an ID. Field names are
// unique within a record, and none is "time" or "message". An empty value is
// still a present field. The order of fields carries no meaning.
type Record struct {
	Time    int64 // nanoseconds since the Unix epoch
	Message string
	Fields  []Field
}

// Field returns the value of the named field.
func (r *Record) Field(name string) (value string, ok bool) {
	for i := range r.Fields {
		if r.Fields[i].Name == name {
			return r.Fields[i].Value, true
		}
	}
	return "", false
}

// Size is the length of the record's text, which MaxLineBytes limits.
func (r *Record) Size() int {
	n := len(r.Message)
	for i := range r.Fields {
		n += len(r.Fields[i].Name) + len(r.Fields[i].Value)
	}
	return n
}

// Line is a saved record.
type Line struct {
	ID ID
	Record
}

// Key returns the line's place in results.
func (l *Line) Key() Key { return Key{Time: l.Time, ID: l.ID} }
