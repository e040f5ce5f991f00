package segment

import (
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Numberings has a table.Numbering for each of the fields that a node has counted by most recently.
// It is safe for concurrent use, and the zero value is ready to use.
type Numberings struct {
	mu sync.Mutex
	// fields has the most recently used first.
	fields []numberedField
}

type numberedField struct {
	name      string
	numbering *table.Numbering
	// refused counts the tallies that were asked for since the numbering filled up.
	refused int
}

const (
	maxNumberedFields = 16
	// A full numbering is replaced once so many tallies have been refused. A field whose values come and
	// go so sheds the old ones, and a field with too many wastes the work of few counts.
	refusalsWhenFull = 64
)

// NewTally returns an empty tally of a field's values, or nil if they cannot be counted by number.
func (n *Numberings) NewTally(p *Plan, field string) *ValueTally {
	if field == query.MessageField || agg.FoldsCase(field) || p.query.MayMake(field) {
		return nil
	}
	numbering := n.of(field)
	if numbering == nil {
		return nil
	}
	return newValueTally(field, numbering)
}

func (n *Numberings) of(name string) *table.Numbering {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := slices.IndexFunc(n.fields, func(f numberedField) bool { return f.name == name })
	if at < 0 {
		at = min(len(n.fields), maxNumberedFields-1)
		n.fields = append(n.fields[:at], numberedField{name: strings.Clone(name), numbering: table.NewNumbering()})
	}
	found := n.fields[at]
	copy(n.fields[1:], n.fields[:at])
	n.fields[0] = found
	f := &n.fields[0]
	if f.numbering.Full() {
		if f.refused < refusalsWhenFull {
			f.refused++
			return nil
		}
		f.numbering, f.refused = table.NewNumbering(), 0
	}
	return f.numbering
}
