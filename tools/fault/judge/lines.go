package judge

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// lineRef is a line's true identity: its batch, and its index in that.
type lineRef struct{ batch, index int32 }

func refOf(l *history.Line) lineRef { return lineRef{l.Batch, l.Index} }
func (p lineRef) String() string    { return fmt.Sprintf("line %d/%d", p.batch, p.index) }

// key is the order of results.
type key struct {
	time int64
	id   string
}

func (k key) compare(o key) int { return cmp.Or(cmp.Compare(k.time, o.time), cmp.Compare(k.id, o.id)) }

// sighting is one distinct line of the replies.
type sighting struct {
	history.Line
	id    string
	shard int
	// restored marks a copy in a dataset of its own, which has another ID and shard than the line.
	restored bool
	// labelled means that it names its cluster.
	labelled bool
	// flaw says why it is no line that was sent.
	flaw error
}

func (s *sighting) key() key { return key{s.Time, s.id} }

// identity is what the cluster has said of a line, over the whole run.
type identity struct {
	id    string
	shard int // the first that it came from
}

// checkLines compares each distinct line with what was sent, and with the
// others: an ID belongs to one line, and a line has one ID.
func (j *judge) checkLines() {
	j.seen, j.known = make([]sighting, len(j.Lines)), map[lineRef]*identity{}
	owners := map[string]lineRef{}
	for _, i := range j.apiLinesFirst() {
		s, raw := &j.seen[i], j.Lines[i]
		s.flaw = j.identify(raw, s)
		if s.flaw != nil {
			s.flaw = fmt.Errorf("%w: %s", s.flaw, raw)
			continue
		}
		at := refOf(&s.Line)
		if owner, taken := owners[s.id]; taken && owner != at {
			j.violate(Once, j.sending(at), "%v and %v have the same ID, %s", at, owner, s.id)
		}
		owners[s.id] = at
		if s.restored {
			continue
		}
		if f := &j.fates[at.batch]; s.shard != noShard && !slices.Contains(f.shards, s.shard) {
			f.shards = append(f.shards, s.shard)
		}
		switch known := j.known[at]; {
		case known == nil:
			j.known[at] = &identity{s.id, s.shard}
		case known.id != s.id:
			j.violate(Once, j.sending(at), "%v has two IDs, %s and %s", at, known.id, s.id)
		case s.shard != noShard && known.shard != s.shard:
			j.fates[at.batch].copied = true
			j.report.Tally["lines seen on two shards"]++
		}
	}
	for i := range j.Batches {
		j.checkTies(&j.Batches[i])
	}
}

func (j *judge) sending(at lineRef) history.Period {
	sent := j.fates[at.batch].sent
	return history.Period{From: sent, To: sent}
}

func (j *judge) identify(raw json.RawMessage, s *sighting) error {
	var got struct {
		ID      string
		Shard   *int
		Dataset string
		Cluster string
		Time    time.Time
		Message string
		Fields  map[string]string
	}
	if err := json.Unmarshal(raw, &got); err != nil {
		return err
	}
	if s.shard == noShard {
		got.Shard = new(noShard)
	} else if got.Shard == nil || *got.Shard < 0 {
		return errors.New("it has no shard")
	}
	if got.ID == "" {
		return errors.New("it has no ID")
	}
	name, _, _ := strings.Cut(got.Message, " ")
	batchText, indexText, _ := strings.Cut(name, "/")
	batch, batchErr := strconv.Atoi(batchText)
	index, indexErr := strconv.Atoi(indexText)
	if batchErr != nil || indexErr != nil || batch < 0 || batch >= len(j.Batches) || index < 0 || index >= j.Batches[batch].Size {
		return errors.New("nobody sent it")
	}
	s.Line, s.id, s.labelled = j.Line(&j.Batches[batch], index), got.ID, got.Cluster != ""
	shard, err := j.place(&s.Line, got.Cluster, *got.Shard)
	if err != nil {
		return err
	}
	s.shard = shard
	fields := map[string]string{"run": j.RunOf(j.Batches[batch].Bulk)}
	for _, name := range history.FieldNames {
		fields[name] = s.Field(name)
	}
	if got.Time.UnixNano() != s.Time || got.Message != s.Message() || !maps.Equal(got.Fields, fields) {
		return errors.New("it differs from what was sent")
	}
	s.restored = strings.HasPrefix(got.Dataset, history.RestoredPrefix)
	if !s.restored && cmp.Or(got.Dataset, "default") != cmp.Or(j.Batches[batch].Dataset, "default") {
		return errors.New("it was sent to another dataset")
	}
	return nil
}

// checkTies requires the lines of one request that share a timestamp to sort in
// the order sent.
func (j *judge) checkTies(b *history.Batch) {
	latest := map[int64]string{}
	for i := 0; i < b.Size && !b.Bulk; i++ {
		l := j.Line(b, i)
		if known := j.known[refOf(&l)]; known != nil {
			if known.id <= latest[l.Time] {
				j.violate(Ordered, j.sending(refOf(&l)), "%v sorts before an earlier line of its request with the same time", refOf(&l))
			}
			latest[l.Time] = known.id
		}
	}
}

// owed reports whether an answer to a question sent at that time owes l, if l is
// in its range. A partial answer owes the lines of the shards that answered.
func (j *judge) owed(l *history.Line, a *answer, sent time.Duration) bool {
	f := &j.fates[l.Batch]
	if !a.Filter.Matches(l) || !j.due(f, a, sent) || j.mayBeDeleted(l, a.To) {
		return false
	}
	if a.summary.Status == complete {
		return true
	}
	holders := f.holders(j.known[refOf(l)])
	return len(holders) > 0 && !slices.ContainsFunc(holders, func(shard int) bool { return !slices.Contains(a.summary.Answered, shard) })
}
