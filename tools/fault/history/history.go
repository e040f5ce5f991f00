// Package history is the record of a run: what clients sent, what they got
// back, and what was done to the cluster meanwhile.
//
// Every time in it is measured from the run's start, on the one recording
// process's monotonic clock, so no two machines' clocks need agree.
package history

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
)

// History is a whole record.
type History struct {
	Header
	Batches []Batch // Batches[i].Number is i
	Writes  []Write
	// Lines holds each distinct line that any reply had, as it came.
	Lines  []json.RawMessage
	Reads  []Read
	Rounds []Round
	Spans  []Span
}

// Header identifies a run.
type Header struct {
	// Run is the value of every line's "run" field, which lets a run share a cluster.
	Run    string
	Seed   uint64
	Start  time.Time
	Shards int
	// Directed means that the recorder also caused the faults, and noted them in
	// spans. Outside them, the cluster must then be available.
	Directed bool
}

// Period is a stretch of the run.
type Period struct{ From, To time.Duration }

// Length is how long p lasts.
func (p Period) Length() time.Duration { return p.To - p.From }

// Overlap is the time that p shares with o, and negative if they lie apart.
func (p Period) Overlap(o Period) time.Duration { return min(p.To, o.To) - max(p.From, o.From) }

// Holds reports whether o lies inside p.
func (p Period) Holds(o Period) bool { return p.From <= o.From && o.To <= p.To }

// Exchange is one request to one gateway, from before its first byte was sent
// until after the reply's last was read.
type Exchange struct {
	Period
	Gateway int
	// Written is when the whole request had been sent, or 0.
	Written time.Duration `json:",omitempty"`
	// Code is the HTTP status, or 0 if none came.
	Code       int
	RetryAfter string `json:",omitempty"`
	// Error says how the exchange broke, or holds an unexpected reply.
	Error string `json:",omitempty"`
}

// OK reports whether the whole of a successful reply came.
func (x Exchange) OK() bool { return x.Code == http.StatusOK && x.Error == "" }

// Write is one attempt to save a batch.
type Write struct {
	Exchange
	Batch    int
	Accepted int
}

// Read is a search or a count, with its reply.
type Read struct {
	Exchange
	Question
	// Chain is shared by the pages of one search, which count from 0.
	Chain, Page int
	// Lines indexes History.Lines.
	Lines []int `json:",omitempty"`
	// Last is a search's last record, or a count's only one.
	Last json.RawMessage `json:",omitempty"`
	// ResultBytes is the size of a tool's whole result. Last is then its structured content, less the lines.
	ResultBytes int `json:",omitempty"`
	// Parts are the records that follow Last in an overview.
	Parts []json.RawMessage `json:",omitempty"`
}

// Round is one step of the run's live tail.
type Round struct {
	At time.Duration
	// Lines indexes History.Lines.
	Lines []int     `json:",omitempty"`
	Gaps  []api.Gap `json:",omitempty"`
	// CaughtUp is set in the last round, if the tail fell quiet after the load.
	CaughtUp bool `json:",omitempty"`
}

// RestoredPrefix starts the name of each dataset that a backup is restored into.
const RestoredPrefix = "restored-"

// Tailed is the filter of the run's live tail.
var Tailed = Filter{Errors: true}

// Span is something that went on beside the requests.
type Span struct {
	Period
	Kind Kind
	// What describes it to a reader.
	What string `json:",omitempty"`
	// Gateway goes with the kinds that are about one.
	Gateway int `json:",omitempty"`
	// Limit goes with SlowSync, Recovery and Retention.
	Limit time.Duration `json:",omitempty"`
	// Dataset goes with Retention and Restore, and is as in Batch.
	Dataset string `json:",omitempty"`
	// Shards goes with Growth.
	Shards int `json:",omitempty"`
	// Filter and Until go with Deletion. Until is in Unix nanoseconds.
	Filter *Filter `json:",omitempty"`
	Until  int64   `json:",omitempty"`
	// Earlier goes with WriteOff and Restore.
	Earlier Period `json:",omitzero"`
}

// Kind says what a Span means to the checker.
type Kind string

const (
	// Stall: the recorder itself did not get to run.
	Stall Kind = "stall"
	// GatewaySilent: a gateway did not answer a trivial request.
	GatewaySilent Kind = "gateway-silent"
	// Fault: a fault was in force. By itself it excuses nothing.
	Fault Kind = "fault"
	// GatewayOut: a gateway was dead or frozen, and owed no reply.
	GatewayOut Kind = "gateway-out"
	// GatewayCut: a gateway was parted from other members. It still owed replies.
	GatewayCut Kind = "gateway-cut"
	// Skewed: most nodes' clocks were wrong, so "now" could be.
	Skewed Kind = "skewed"
	// Figure: a measurement, for the report.
	Figure Kind = "figure"
	// Outage: more was wrong than the cluster claims to ride out. Answers may be
	// partial or busy, and writes refused.
	Outage Kind = "outage"
	// NoQuorum: no two nodes could store a line, so none may be acknowledged.
	NoQuorum Kind = "no-quorum"
	// SlowSync: every node's fsync took Limit, so no acknowledgement may take less.
	SlowSync Kind = "slow-sync"
	// Recovery: the wait for What, which may last Limit.
	Recovery Kind = "recovery"
	// Retention: the lines of Dataset could be deleted Limit after they were first sent.
	Retention Kind = "retention"
	// Doubt: a loss had yet to be acknowledged, so no answer may be complete.
	Doubt Kind = "doubt"
	// WriteOff: the operator acknowledged the loss of disks, which happened during Earlier.
	WriteOff Kind = "write-off"
	// Restore: a backup was restored into Dataset, which was taken during Earlier.
	Restore Kind = "restore"
	// Uninformed: a gateway was beyond a cut, with nodes that the operator gave up.
	// It owed nothing that other gateways saved meanwhile.
	Uninformed Kind = "uninformed"
	// Growth: the number of shards was being raised to Shards.
	Growth Kind = "growth"
	// Deletion: the lines that match Filter, and are dated before Until, were deleted. It lasted from the first attempt until one succeeded.
	Deletion Kind = "deletion"
	// OldSettings: a request did not go by a change that had been confirmed, or a retry did not stay with its first try.
	OldSettings Kind = "old-settings"
	// Breach: a broken promise that was seen outside the replies, such as a crash.
	Breach Kind = "breach"
)
