package api

import (
	"encoding/json"
	"errors"
	"time"
)

// The limits of one DeleteRequest: on its Values, on the bytes of each, and on those of its JSON.
const MaxDeleteValues, MaxDeleteValueBytes, MaxDeleteBytes = 100_000, 1024, 32 << 20

// PartsHeader, with any value, asks for a reply after each part of a large delete. Without it, the one reply comes after the last part.
const PartsHeader = "Shardlight-Parts"

// DeleteRequest is the body of POST /api/v1/admin/delete.
type DeleteRequest struct {
	// Query, From, To and Timeout are as q, from, to and timeout are for a search. Query is required, unless there are Values.
	// So is From, unless AllTime is set.
	Query   string `json:"query,omitempty"`
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	Timeout string `json:"timeout,omitempty"`
	// Field and Values, in place of Query, match the lines whose field is exactly one of the values, or is an array that has one.
	Field  string   `json:"field,omitempty"`
	Values []string `json:"values,omitempty"`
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
	// More is only for a request with PartsHeader. It means that so many Lines have been deleted, that about Left remain,
	// and that Deleted is false. Send the request that Rest returns.
	More bool  `json:"more,omitempty"`
	Left int64 `json:"left,omitempty"`
	// Sample has the newest few of them, each a Line, unless they were deleted.
	Sample []json.RawMessage `json:"sample,omitempty"`
	// Obstacle says why these lines cannot be deleted now, if they cannot.
	Obstacle string `json:"obstacle,omitempty"`
	Hints    []Hint `json:"hints,omitempty"`
}

// Rest returns the request that goes on after a reply with More. A range that ends now must not move, so it has the reply's.
func (r DeleteRequest) Rest(reply *DeleteReply) DeleteRequest {
	if r.From != "" {
		r.From, r.To = reply.From.Format(time.RFC3339Nano), reply.To.Format(time.RFC3339Nano)
	}
	return r
}

// PastDeletes is the reply of GET /api/v1/admin/deletes.
type PastDeletes struct {
	Deletes []PastDelete `json:"deletes"`
}

// The kinds of a PastDelete. That of a lost record is unknown.
const DeleteByQuery, DeleteByValues, DeleteUnknown = "query", "values", "unknown"

// PastDelete is the record of a delete, without anything of its query, its values or its lines' text.
type PastDelete struct {
	// ID is also in the delete's entry in the audit.
	ID string    `json:"id"`
	At time.Time `json:"at"`
	// Who is as in the audit. It is empty without credentials, and for a delete from before release 0.5.0.
	Who string `json:"who,omitempty"`
	// Lines is how many the delete found.
	Lines int64  `json:"lines"`
	Kind  string `json:"kind"`
	// Values is how many different ones it was given.
	Values int `json:"values,omitempty"`
	// Part means that these are only some of the lines of a large delete. If that has finished, a later entry ends it.
	Part bool `json:"part,omitempty"`
	// Erased means that every node has reported its disk, and the archive, to be free of the lines.
	Erased bool `json:"erased"`
	// Lost means that an operator has given up on the record.
	Lost bool `json:"lost,omitempty"`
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
