package normal

import "github.com/shardlight/shardlight/internal/model/line"

// Listed returns the open record's fields, which are valid until it next changes.
func (b *Builder) Listed() []line.Field { return b.fields[b.open:] }
