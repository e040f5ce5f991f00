package api

// Path is an answer's critical path: the chain of steps that it waited for, from the
// request's arrival to the summary. Work that ran beside that chain is not in it.
type Path struct {
	// Parts add up to the Stats' ElapsedMS. Those that took no time are left out.
	Parts []PathPart `json:"parts"`
	// Rounds are the first 16 rounds on the path. The first one's parts are
	// among the Path's own, and the others make up its "later_rounds".
	Rounds []PathRound `json:"rounds"`
	// NodeCPUMS is the processor time of all the shards' answers, on the path or not.
	NodeCPUMS float64 `json:"node_cpu_ms"`
	// AskedAgain counts the later rounds of all shards, on the path or not, by their reason.
	AskedAgain map[string]int `json:"asked_again,omitempty"`
	// Spread is nil if no shard answered.
	Spread *Spread `json:"spread,omitempty"`
}

// Spread says when the shards' first answers came, and how the last one differed from the rest.
type Spread struct {
	// HalfMS, MostMS and LastMS run from the request's arrival until half of the shards had answered,
	// nine tenths, and the last one. Shards that never answered do not lengthen them.
	HalfMS float64 `json:"half_ms"`
	MostMS float64 `json:"most_ms"`
	LastMS float64 `json:"last_ms"`
	// Parts and CPUMS are the means of the first nine tenths of the rounds.
	Parts []PathPart `json:"parts"`
	CPUMS float64    `json:"cpu_ms"`
	// Last is the round of the shard that answered last.
	Last PathRound `json:"last"`
}

// PathPart is the time that a Path spent in one place.
type PathPart struct {
	// Name is one of PathParts.
	Name string  `json:"name"`
	MS   float64 `json:"ms"`
}

// PathParts names the parts, in the order that a request meets them. docs/monitoring.md says what each holds.
var PathParts = [...]string{
	"request", "admission", "hedge", "sending", "network", "relay_in", "relay_network", "barrier", "queue", "work",
	"relay_held", "wakeup", "later_rounds", "unanswered", "merging", "writing",
}

// PathRound is one round on a Path: a question for one shard, up to its answer.
type PathRound struct {
	Shard int `json:"shard"`
	// Node gave the answer. It came through Relay, if that is set.
	Node  string `json:"node"`
	Relay string `json:"relay,omitempty"`
	// Reason says why a later round was needed.
	Reason string  `json:"reason,omitempty"`
	MS     float64 `json:"ms"`
	// Parts add up to MS.
	Parts []PathPart `json:"parts"`
	// CPUMS is the processor time of its work. It can exceed the part "work", if several processors shared that.
	CPUMS float64 `json:"cpu_ms"`
}
