package api

import "time"

// Status says whether an answer is whole.
type Status string

const (
	// Complete means that every shard gave all that it owes.
	Complete Status = "complete"
	// Partial means that the lines of the missing shards may be absent.
	Partial Status = "partial"
	// Busy means that the gateway refused the request, with HTTP 429.
	Busy Status = "busy"
)

// Summary is the verdict on an answer. Each shard is in exactly one of
// Answered and Missing, and neither is null in JSON.
type Summary struct {
	Status   Status    `json:"status"`
	Lines    int64     `json:"lines"`
	Answered []int     `json:"answered"`
	Missing  []Missing `json:"missing"`
	// Clusters, in an answer that spans other clusters, has the verdict of each, in order of name.
	// Answered is then this cluster's, and Missing is that of them all.
	Clusters []ClusterVerdict `json:"clusters,omitempty"`
	// From and To are the range that was searched; To is not part of it.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	// Datasets are those that were searched.
	Datasets []string `json:"datasets,omitempty"`
	// Next is the cursor of what follows. It is empty when nothing can.
	Next string `json:"next,omitempty"`
	// More says that lines follow those of a query with sort or limit, which has no cursor.
	More  bool   `json:"more,omitempty"`
	Hints []Hint `json:"hints,omitempty"`
	Stats Stats  `json:"stats"`
}

// Missing names a shard that did not give all that it owes.
type Missing struct {
	// Cluster is set if the shard is a remote cluster's.
	Cluster string `json:"cluster,omitempty"`
	Shard   int    `json:"shard"`
	Reason  string `json:"reason"`
	// Doubt means that the shard gave all that it holds, but may lack lines: after
	// a loss, until an operator acknowledges it, or while a restore is unfinished.
	Doubt bool `json:"doubt,omitempty"`
}

// Stats is what an answer cost.
type Stats struct {
	ElapsedMS float64 `json:"elapsed_ms"`
	// ShardRequests counts hedges and failovers too.
	ShardRequests   int   `json:"shard_requests"`
	Hedges          int   `json:"hedges"`
	Failovers       int   `json:"failovers"`
	BytesFromShards int64 `json:"bytes_from_shards"`
	LinesFromShards int64 `json:"lines_from_shards"`
	// SharedWith is how many other requests got this same answer. The figures are then those of the first.
	SharedWith int `json:"shared_with,omitempty"`
	// Hedged lists the shards that were raced against another replica.
	Hedged []int `json:"hedged,omitempty"`
	// Slow lists the shards that took far longer than the others.
	Slow []int `json:"slow,omitempty"`
	// Path says what the answer waited for, if the request said trace=true.
	Path *Path `json:"path,omitempty"`
	// Shards has one entry for each shard, if the request said trace=true.
	Shards []ShardTrace `json:"shards,omitempty"`
}

// ShardTrace is one shard's part in an answer. Its times count from the
// request's arrival at the gateway.
type ShardTrace struct {
	Shard int `json:"shard"`
	// ElapsedMS is when the shard last answered, or was given up on.
	ElapsedMS float64 `json:"elapsed_ms"`
	// Lines is how many lines the shard sent to the gateway.
	Lines    int64     `json:"lines"`
	Attempts []Attempt `json:"attempts"`
}

// Attempt is one request to one replica.
type Attempt struct {
	Node    string  `json:"node"`
	StartMS float64 `json:"start_ms"`
	EndMS   float64 `json:"end_ms"`
	// Hedge is set if an earlier attempt was still running when this one began.
	Hedge   bool    `json:"hedge,omitempty"`
	Outcome Outcome `json:"outcome"`
	// Reason says why an attempt failed.
	Reason string `json:"reason,omitempty"`
}

// Outcome is how an Attempt ended.
type Outcome string

const (
	// Answered means that the replica's reply was used.
	Answered Outcome = "answered"
	// Cancelled means that another replica won, or that the search ended.
	Cancelled Outcome = "cancelled"
	// Failed means that the replica refused, or that its connection broke.
	Failed Outcome = "failed"
)

// DefaultTimeout is that of a read that asks for none, and MaxTimeout the longest that it may ask for.
const DefaultTimeout, MaxTimeout = 2 * time.Second, time.Hour
