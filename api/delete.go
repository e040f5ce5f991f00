package api

import (
	"encoding/json"
	"errors"
	"time"
)

// DeleteRequest is the body of POST /api/v1/admin/delete.
type DeleteRequest struct {
	// Query, From, To and Timeout are as q, from, to and timeout are for a search. Query is required.
	// So is From, unless AllTime is set.
	Query   string `json:"query"`
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	Timeout string `json:"timeout,omitempty"`
	// AllTime, in place of From and To, makes the delete cover every timestamp. In JSON, a request with no from does.
	AllTime bool `json:"-"`
	// Dataset, as for a search, confines the delete to some datasets. The default is all.
	Dataset string `json:"dataset,omitempty"`
	// Confirm deletes the lines. Without it they are only counted.
	Confirm bool `json:"confirm,omitempty"`
	// ForgetQuery keeps the query out of the delete's record, where it would be encrypted.
	// The delete then misses the lines that are only in a backup, or on a disk that is away.
	ForgetQuery bool `json:"forget_query,omitempty"`
}

// MarshalJSON writes from unless AllTime is set. A gateway refuses an empty from, so a From that was left unset cannot widen a delete.
func (r DeleteRequest) MarshalJSON() ([]byte, error) {
	type members DeleteRequest
	if !r.AllTime {
		return json.Marshal(struct {
			members
			From string `json:"from"`
		}{members(r), r.From})
	}
	if r.From != "" || r.To != "" {
		return nil, errors.New("a delete takes AllTime or a range, and not both")
	}
	return json.Marshal(members(r))
}

// DeleteReply is the reply of POST /api/v1/admin/delete.
type DeleteReply struct {
	// Lines is how many lines match, with From <= time < To.
	Lines int64     `json:"lines"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	// Outside is how many more lines match at other times, and so stay. It is nil if the request had no range, or they could not all be counted.
	Outside *int64 `json:"outside,omitempty"`
	// Datasets are those that were searched.
	Datasets []string `json:"datasets,omitempty"`
	// Deleted means that the request was confirmed, and that no answer has those lines any more.
	Deleted bool `json:"deleted"`
	// Sample has the newest few of them, each a Line, unless they were deleted.
	Sample []json.RawMessage `json:"sample,omitempty"`
	// Obstacle says why these lines cannot be deleted now, if they cannot.
	Obstacle string `json:"obstacle,omitempty"`
	Hints    []Hint `json:"hints,omitempty"`
}

// Deletions sums up the deletes that a cluster has had.
type Deletions struct {
	Count  int       `json:"count"`
	Lines  int64     `json:"lines"`
	Latest time.Time `json:"latest"`
	// Erased means that the lines have left every node's disk. Erasing names the nodes that may still hold some.
	Erased  bool     `json:"erased"`
	Erasing []string `json:"erasing"`
}
