package shardmap

import (
	"bytes"
	"slices"

	"github.com/shardlight/shardlight/internal/base/edits"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// formsKept covers a zone's loss and its return. A member that has an earlier form of an entry is sent all of that entry.
const formsKept = 12

// History makes the deltas between maps of which each descends from the last. The zero value has seen none.
type History struct {
	current       *Map
	nodes, shards []entry
	gateways      entry
}

// entry holds the last few forms of one part of the map, oldest first.
type entry struct {
	forms []form
	// scripts make the latest form from the others, and at the latest's own index from itself. whole makes it from nothing. Each is made on demand.
	scripts []edits.Script
	whole   edits.Script
}

type form struct {
	since uint64 // the version that brought it
	data  []byte
}

// Advance takes the next map.
func (h *History) Advance(m *Map) {
	var data []byte
	note := func(e *entry, part pb.Walker) {
		data = pb.Append(data[:0], part)
		if len(e.forms) == 0 || !bytes.Equal(data, e.latest().data) {
			dropped := max(0, len(e.forms)+1-formsKept)
			*e = entry{forms: append(slices.Delete(e.forms, 0, dropped), form{m.Version, bytes.Clone(data)})}
		}
	}
	h.current = m
	h.nodes = append(h.nodes, make([]entry, len(m.Nodes)-len(h.nodes))...)
	h.shards = append(h.shards, make([]entry, len(m.Shards)-len(h.shards))...)
	for i := range m.Nodes {
		note(&h.nodes[i], &m.Nodes[i])
	}
	for i := range m.Shards {
		note(&h.shards[i], &m.Shards[i])
	}
	note(&h.gateways, (*gatewayList)(&m.Gateways))
}

// Since returns the change from the map of version base, which must be one that h has taken, or the whole map for 0. It has all the settings.
func (h *History) Since(base uint64) Delta {
	d := Delta{Base: base, Changed: *h.current}
	if h.current.ClusterVersion >= VersionPackedDeltas {
		d.Changed.Nodes, d.Changed.Shards, d.Changed.Gateways = nil, nil, nil
		d.Packed, d.PackedSum = h.pack(base)
	} else {
		d.Changed.Nodes, d.Changed.Shards = changedSince(d.Changed.Nodes, h.nodes, base), changedSince(d.Changed.Shards, h.shards, base)
	}
	return d
}

func changedSince[T any](items []T, entries []entry, base uint64) (newer []T) {
	for i := range items {
		if entries[i].latest().since > base {
			newer = append(newer, items[i])
		}
	}
	return newer
}

func (e *entry) latest() *form { return &e.forms[len(e.forms)-1] }

// scriptFrom returns what makes the latest form from the one in the map of version base.
func (e *entry) scriptFrom(base uint64) edits.Script {
	if e.scripts == nil {
		e.scripts = make([]edits.Script, len(e.forms))
	}
	script, old := &e.whole, []byte(nil)
	for i, f := range e.forms {
		if f.since <= base {
			script, old = &e.scripts[i], f.data
		}
	}
	if script.Steps == nil {
		*script = edits.Between(old, e.latest().data)
	}
	return *script
}
