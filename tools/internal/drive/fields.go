package drive

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// readFields reads a list of names or of values.
func (s *shardlight) readFields(a *oracle.Answer, body io.Reader) error {
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	var fields api.Fields
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	a.Listed, a.Lines, a.Truncated, a.UnlistedAtMost = fields.Names, fields.Total, fields.Truncated, fields.UnlistedAtMost
	for _, v := range fields.Values {
		a.Buckets = append(a.Buckets, oracle.Bucket{BucketKey: oracle.BucketKey{Value: v.Value}, Count: v.Count})
	}
	mostFirst := func(x, y api.Value) int { return int(y.Count - x.Count) }
	if !slices.IsSorted(fields.Names) || !slices.IsSortedFunc(fields.Values, mostFirst) || len(fields.Values) > a.Top {
		a.Flaw = "the list is out of order, or too long"
	}
	s.readSummary(a, &fields.Summary)
	return nil
}
