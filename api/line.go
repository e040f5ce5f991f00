// Package api holds the JSON shapes of Shardlight's HTTP interface. Gateways
// write them and package client reads them.
package api

import "time"

// ContentTypeLines is the media type of a stream of JSON lines.
const ContentTypeLines = "application/x-ndjson"

// Line is one saved log line. In a stream its first key is always "id", which
// lets a reader tell it from the other records without parsing it.
type Line struct {
	// ID is unique, never changes, and compares bytewise in the order that
	// breaks ties between equal timestamps.
	ID      string `json:"id"`
	Shard   int    `json:"shard"`
	Dataset string `json:"dataset"`
	// Cluster is set in an answer that spans other clusters.
	Cluster string            `json:"cluster,omitempty"`
	Time    time.Time         `json:"time"`
	Message string            `json:"message"`
	Fields  map[string]string `json:"fields"`
	// Quoted has the fields whose values are not UTF-8, and so come with U+FFFD
	// in them, and such a message under "message". It spells each value's exact bytes as a query takes them.
	Quoted map[string]string `json:"quoted,omitempty"`
	// QuotedNames spells, in the same way, each name that is not UTF-8. Such a field's key, here and in Fields and Quoted,
	// has U+FFFD in it, and ends in a number such as _2 if it would otherwise be another field's.
	QuotedNames map[string]string `json:"quoted_names,omitempty"`
}

// Trailer is a record of a stream that is not a line. Exactly one of its
// members is set.
type Trailer struct {
	// Summary follows the last line. It ends every stream but an overview's.
	Summary *Summary `json:"summary,omitempty"`
	// Checkpoint closes one round of a live tail.
	Checkpoint *Checkpoint `json:"checkpoint,omitempty"`
	// Histogram and Fields follow the summary of an overview.
	Histogram *Count  `json:"histogram,omitempty"`
	Fields    *Fields `json:"fields,omitempty"`
}

// Accepted is the reply to an ingest request whose every line is saved.
type Accepted struct {
	Accepted int `json:"accepted"`
	// Dropped counts the other lines, which a rule kept from being saved.
	Dropped int `json:"dropped,omitempty"`
}

// Error is the body of a refusal.
type Error struct {
	Error string `json:"error"`
	// Position is set for a mistake in the query: its offset in bytes from
	// the start of q, encoded as UTF-8.
	Position *int `json:"position,omitempty"`
	// OverQuota is set if a quota keeps lines from being saved.
	OverQuota *OverQuota `json:"over_quota,omitempty"`
}

// OverQuota says which of a request's lines wait for a quota. The others may have been saved, and a retry stores them once.
type OverQuota struct {
	Dataset string `json:"dataset"`
	// Files has the share of the request that waits, from 0 to 1, by the lines' FileField. It is absent if the request was not read.
	Files map[string]float64 `json:"files,omitempty"`
}

// FileField names the file that a line came from. Loggers use "file" for their source code.
const FileField = "log_file"

// QuotaWaitHeader, with the value "no", has a gateway refuse a request at once where it would hold it for a quota.
const QuotaWaitHeader = "Shardlight-Quota-Wait"
