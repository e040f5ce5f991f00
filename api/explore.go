package api

import "time"

// Checkpoint closes one round of /api/v1/tail.
//
// A tail takes q, cursor and timeout (default 1m, at most 1h), by GET or as a
// form. Without a cursor it starts at each shard's present end. It follows
// arrival, so it has no time range. Its stream is a series of rounds, each
// some lines in order of time and then a checkpoint, at least once a second
// even when nothing matches. At the timeout a summary follows the last
// checkpoint, with the same cursor in Next.
//
// A cursor is good on any gateway, and stands exactly after the lines that
// came before its checkpoint. A reader that holds a round's lines until the
// checkpoint arrives, and reconnects with the last cursor, sees each line once.
type Checkpoint struct {
	// Cursor is empty if it has not changed since the last checkpoint of this
	// stream. The first checkpoint always has one.
	Cursor string `json:"cursor,omitempty"`
	// Missing lists the shards that cannot be followed at the moment. Their
	// lines come later, or else a Gap does.
	Missing []Missing `json:"missing,omitempty"`
	// Gaps lists what this round skipped for good.
	Gaps []Gap `json:"gaps,omitempty"`
	// Behind means that some shard has more lines waiting, so the next
	// rounds may bring lines that are older than this round's.
	Behind bool `json:"behind,omitempty"`
}

// Gap says that a tail skipped some of a shard's lines. A search finds those that are still stored.
type Gap struct {
	// Cluster is empty for a shard of the cluster that was asked.
	Cluster string `json:"cluster,omitempty"`
	Shard   int    `json:"shard"`
	Reason  string `json:"reason"`
}

// Limits of /api/v1/context.
//
// It takes the id and time of one line, before and after (how many lines on
// each side), q (default *; host:=web-17 keeps to one host), window (how far
// to look on each side) and timeout. It replies like a search: in ascending
// order the lines before, the line itself if it matches q, the lines after,
// and a summary. With before=0 and after=0 it fetches just that line.
const (
	DefaultContextLines  = 20
	MaxContextLines      = 5000
	DefaultContextWindow = time.Hour
)

// Limits of /api/v1/fields.
const (
	DefaultFieldsLimit = 1000
	MaxFieldsLimit     = 10000
)

// Fields is the reply of /api/v1/fields, which takes from, to, prefix, limit
// and timeout. Without a field parameter it lists names; with one, and
// optionally q, it lists that field's values. Prefix ignores letter case.
type Fields struct {
	// Field is set in an overview, to say whose Values these are.
	Field string `json:"field,omitempty"`
	// Names is sorted. It has every field of the range's lines, and may have
	// some of the lines stored beside them.
	Names []string `json:"names,omitzero"`
	// Values is in order of falling count, then of value.
	Values []Value `json:"values,omitzero"`
	// Total is how many matching lines have a value with the prefix.
	Total int64 `json:"total,omitempty"`
	// Truncated is set if there were more names or values than the reply holds.
	Truncated bool `json:"truncated,omitempty"`
	// UnlistedAtMost comes with truncated Values: no value left out has more lines.
	UnlistedAtMost int64   `json:"unlisted_at_most,omitempty"`
	Summary        Summary `json:"summary"`
}

// Value is one value of a field, and how many matching lines have it.
type Value struct {
	Value string `json:"value"`
	// Quoted spells the value for a query, if it is not UTF-8.
	Quoted string `json:"quoted,omitempty"`
	Count  int64  `json:"count"`
}
