package serve

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	// maxCells bounds a count's memory, to about 50 MB. Past it the rarer half
	// of the values is dropped, and the reply owns up to that in its Slack.
	maxCells = 2 * msg.MaxCountSteps
	// maxCountBytes leaves room in a frame for the rest of the reply.
	maxCountBytes = wire.MaxFrameBytes * 3 / 4
)

var errCountTooLarge = errors.New("the count is too large to send; narrow the time range")

type countJob struct {
	request *msg.Count
	session *session
	counts  segment.Counts
	counter segment.Counter // nil once it has finished
	only    map[string]bool
	checked int // of request.Holds
	reply   msg.Counts
}

func newCountJob(m *msg.Count, plan *segment.Plan, s *session) *countJob {
	j := &countJob{request: m, session: s, counts: segment.Counts{Step: m.Step, By: m.By}}
	j.counter = s.snapshot.Count(plan, m.From, m.To, &j.counts)
	if len(m.Only) > 0 {
		j.only = make(map[string]bool, len(m.Only))
		for _, value := range m.Only {
			j.only[value] = true
		}
	}
	return j
}

func (j *countJob) Close() {
	if j.counter != nil {
		j.counter.Close()
		j.counter = nil
	}
}

func (j *countJob) Step() (msg.Reply, error) {
	for start := time.Now(); time.Since(start) < stepTime; {
		switch {
		case j.counter != nil:
			done, err := j.counter.Next()
			if err != nil {
				return nil, err
			}
			if done {
				j.Close()
			} else if len(j.counts.Buckets) > maxCells && !j.prune() {
				return &msg.Counts{TooManySteps: true}, nil
			}
		case j.checked < len(j.request.Holds):
			pos, err := j.session.snapshot.Find(j.request.Holds[j.checked])
			if err != nil {
				return nil, err
			}
			if pos != 0 {
				j.reply.Held = append(j.reply.Held, j.checked)
			}
			j.checked++
		default:
			return j.finish()
		}
	}
	return nil, nil
}

// row is one value's counts.
type row struct {
	value   string
	present bool
	total   uint64
	cells   []msg.Cell
}

// rows groups by value the buckets that the request's Prefix admits.
func (j *countJob) rows(buckets map[segment.Bucket]uint64) []row {
	var rows []row
	index := map[segment.Bucket]int{}
	prefix, step := query.Fold(j.request.Prefix), max(j.request.Step, 1)
	i, last := -1, segment.Bucket{}
	for bucket, count := range buckets {
		if prefix != "" && !strings.HasPrefix(query.Fold(bucket.Value), prefix) {
			continue
		}
		cell := msg.Cell{Step: bucket.Time / step, Count: count}
		if bucket.Time = 0; i < 0 || bucket != last {
			var known bool
			if i, known = index[bucket]; !known {
				i, index[bucket] = len(rows), len(rows)
				rows = append(rows, row{value: bucket.Value, present: !bucket.Absent && j.request.By != ""})
			}
			last = bucket
		}
		rows[i].total += count
		rows[i].cells = append(rows[i].cells, cell)
	}
	return rows
}

// wanted reports whether the request's Only admits r.
func (j *countJob) wanted(r *row) bool { return j.only == nil || !r.present || j.only[r.value] }

// sortRows puts the lines with no value first, so that they are never cut, and
// then the largest. Ties go by value, so that shards tend to keep the same ones.
func sortRows(rows []row) {
	slices.SortFunc(rows, func(a, b row) int {
		if a.present != b.present {
			if a.present {
				return 1
			}
			return -1
		}
		if a.total != b.total {
			return cmp.Compare(b.total, a.total)
		}
		return strings.Compare(a.value, b.value)
	})
}

// prune drops values until at most half of maxCells are left. It reports false
// if the steps alone are too many.
func (j *countJob) prune() bool {
	rows := j.rows(j.counts.Buckets)
	sortRows(rows)
	kept, cells, slack := map[string]bool{}, 0, uint64(0)
	for i := range rows {
		r := &rows[i]
		if !j.wanted(r) {
			j.reply.Total += r.total
			continue
		}
		if cells += len(r.cells); cells <= maxCells/2 {
			if r.present {
				kept[r.value] = true
			}
		} else if j.only != nil || !r.present || len(kept) == 0 {
			return false
		} else {
			j.reply.Total += r.total
			slack = max(slack, r.total)
		}
	}
	j.reply.Slack += slack
	maps.DeleteFunc(j.counts.Buckets, func(b segment.Bucket, _ uint64) bool {
		if b.Absent {
			return j.request.Prefix != ""
		}
		return !kept[b.Value]
	})
	return true
}

func (j *countJob) finish() (msg.Reply, error) {
	reply, rows := &j.reply, j.rows(j.counts.Buckets)
	for i := range rows {
		r := &rows[i]
		if len(r.cells) > msg.MaxCountSteps {
			return &msg.Counts{TooManySteps: true}, nil
		}
		if reply.Total += r.total; j.wanted(r) {
			reply.Table = reply.Table.AppendRow(r.value, r.present, r.cells)
		}
	}
	if j.only == nil && len(reply.Table) > j.request.Bytes {
		j.cut(rows)
	}
	size := len(reply.Table)
	for _, d := range j.counts.Diverted {
		var table msg.Table
		for _, r := range j.rows(d.Buckets) {
			table = table.AppendRow(r.value, r.present, r.cells)
		}
		reply.Diverted = append(reply.Diverted, msg.DivertedCounts{Ref: d.BatchRef, Home: d.Home, Table: table})
		size += len(table) + 64
	}
	if size > maxCountBytes {
		return nil, errCountTooLarge
	}
	j.session.park = reply.Slack > 0
	return reply, nil
}

// cut keeps the largest rows that fit the credit, and at least one value.
func (j *countJob) cut(rows []row) {
	reply := &j.reply
	if reply.Slack == 0 {
		reply.NeedBytes = len(reply.Table)
	}
	sortRows(rows)
	reply.Table = reply.Table[:0]
	for i, r := range rows {
		longer := reply.Table.AppendRow(r.value, r.present, r.cells)
		if len(longer) > j.request.Bytes && i > 0 && rows[i-1].present {
			reply.Slack += r.total
			return
		}
		reply.Table = longer
	}
}
