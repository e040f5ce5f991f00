package serve

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/rank"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	// maxCells, at about cellBytes each, and maxLongBytes of long values bound a count's memory.
	// Past either the rarer half of the values is dropped, and the reply owns up to that in its Slack.
	maxCells, cellBytes, maxLongBytes = 2 * msg.MaxCountSteps, 128, maxCountBytes
	// A count of over largeCells needs one of a node's maxLargeCounts places, so
	// that together they are bounded too. One that finds none drops what it has,
	// and looks again after waitForRoom.
	largeCells, maxLargeCounts, waitForRoom = 16 << 10, 2, 10 * time.Millisecond
	// siftCells is how many cells may gather between two sifts: few enough to stay in the cache.
	siftCells = 4096
	// maxCountBytes leaves room in a frame for the rest of the reply.
	maxCountBytes = wire.MaxFrameBytes * 3 / 4
)

var (
	errCountTooLarge = errors.New("the count is too large to send; narrow the time range")
	// errNoRoom asks for the job's next step to be put off.
	errNoRoom = errors.New("no room")
)

type countJob struct {
	request *msg.Count
	session *session
	plan    *segment.Plan
	// largeCounts is the node's. large is set while this job is among them, and waiting until it can be.
	largeCounts    *places
	large, waiting bool
	counts         segment.Counts
	counter        segment.Counter // nil once it has finished
	only           map[string]bool
	prefix         string // folded
	sifted         int    // the size that the last sift left
	checked        int    // of request.Holds
	reply          msg.Counts
}

func newCountJob(m *msg.Count, plan *segment.Plan, s *session, largeCounts *places) *countJob {
	j := &countJob{request: m, session: s, plan: plan, largeCounts: largeCounts, prefix: query.Fold(m.Prefix)}
	j.begin()
	if len(m.Only) > 0 {
		j.only = make(map[string]bool, len(m.Only))
		for _, value := range m.Only {
			j.only[value] = true
		}
	}
	return j
}

// begin starts from nothing.
func (j *countJob) begin() {
	j.closeCounter()
	j.counts, j.reply, j.sifted = segment.Counts{Step: j.request.Step, By: j.request.By}, msg.Counts{}, 0
	j.counter = j.session.snapshot.Count(j.plan, j.request.From, j.request.To, &j.counts)
}

// size is the count's memory, in cells.
func (j *countJob) size() int { return len(j.counts.Buckets) + j.counts.LongBytes/cellBytes }

// grow takes a place among the large counts, if one is free.
func (j *countJob) grow() bool {
	j.large = j.largeCounts.take(maxLargeCounts)
	j.waiting = !j.large
	return j.large
}

// shrink gives that place back.
func (j *countJob) shrink() {
	if j.large {
		j.large = false
		j.largeCounts.give()
	}
}

func (j *countJob) Close() {
	j.closeCounter()
	j.shrink()
}

func (j *countJob) closeCounter() {
	if j.counter != nil {
		j.counter.Close()
		j.counter = nil
	}
}

func (j *countJob) Step() (msg.Reply, error) {
	if j.waiting && !j.grow() {
		return nil, errNoRoom
	}
	for start := time.Now(); time.Since(start) < stepTime; {
		switch {
		case j.counter != nil:
			done, err := j.counter.Next()
			if err != nil {
				return nil, err
			}
			if done || j.size() > 2*j.sifted+siftCells {
				j.sift()
			}
			if j.size() > largeCells && !j.large && !j.grow() {
				j.begin()
				return nil, errNoRoom
			}
			if done {
				j.closeCounter()
			} else if (len(j.counts.Buckets) > maxCells || j.counts.LongBytes > maxLongBytes) && !j.prune() {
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

// admits reports whether a bucket passes the request's Prefix.
func (j *countJob) admits(b segment.Bucket) bool {
	return j.prefix == "" || strings.HasPrefix(query.Fold(b.Value), j.prefix)
}

// sift drops the cells that the request's Prefix or Only leaves out. Those that
// only the latter does still count in the total.
func (j *countJob) sift() {
	if j.prefix == "" && j.only == nil {
		return
	}
	j.counts.Drop(func(b segment.Bucket, count uint64) bool {
		if !j.admits(b) {
			return true
		}
		unwanted := j.only != nil && !b.Absent && !j.only[b.Value]
		if unwanted {
			j.reply.Total += count
		}
		return unwanted
	})
	j.sifted = j.size()
}

// rows groups by value the buckets that the request's Prefix admits.
func (j *countJob) rows(buckets map[segment.Bucket]uint64) []row {
	var rows []row
	var index map[segment.Bucket]int
	if j.request.Step == 0 { // each value has one bucket
		rows = make([]row, 0, len(buckets))
	} else {
		index = map[segment.Bucket]int{}
	}
	for bucket, count := range buckets {
		if !j.admits(bucket) {
			continue
		}
		cell := msg.Cell{Step: bucket.Time / max(j.request.Step, 1), Count: count}
		bucket.Time = 0
		i, known := index[bucket]
		if !known {
			if i = len(rows); index != nil {
				index[bucket] = i
			}
			rows = append(rows, row{value: bucket.Value, present: !bucket.Absent && j.request.By != ""})
		}
		rows[i].total += count
		rows[i].cells = append(rows[i].cells, cell)
	}
	return rows
}

// compareRows puts the lines with no value first, so that they are never cut, and
// then the largest. Ties go by value, so that shards tend to keep the same ones.
func compareRows(a, b *row) int {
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
}

// prune drops values until at most half of each bound is left. It reports false
// if the steps alone are too many.
func (j *countJob) prune() bool {
	j.sift()
	kept, cells, bytes := map[string]bool{}, 0, 0
	for _, r := range rank.Sorted(j.rows(j.counts.Buckets), compareRows) {
		if cells, bytes = cells+len(r.cells), bytes+len(r.value); cells <= maxCells/2 && bytes <= maxLongBytes/2 {
			if r.present {
				kept[r.value] = true
			}
			continue
		}
		if j.only != nil || !r.present || len(kept) == 0 {
			return false
		}
		j.reply.Slack += r.total
		break
	}
	j.counts.Drop(func(b segment.Bucket, count uint64) bool {
		dropped := !b.Absent && !kept[b.Value]
		if dropped {
			j.reply.Total += count
		}
		return dropped
	})
	j.sifted = j.size()
	return true
}

func (j *countJob) finish() (msg.Reply, error) {
	reply, rows := &j.reply, j.rows(j.counts.Buckets)
	for i := range rows {
		r := &rows[i]
		if len(r.cells) > msg.MaxCountSteps {
			return &msg.Counts{TooManySteps: true}, nil
		}
		reply.Total += r.total
		reply.Table = reply.Table.AppendRow(r.value, r.present, r.cells)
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
	if reply.Slack == 0 && len(reply.Table) <= maxCountBytes {
		reply.NeedBytes = len(reply.Table)
	}
	reply.Table = reply.Table[:0]
	hasValue := false
	for _, r := range rank.Sorted(rows, compareRows) {
		longer := reply.Table.AppendRow(r.value, r.present, r.cells)
		if len(longer) > j.request.Bytes && hasValue {
			reply.Slack += r.total
			return
		}
		reply.Table, hasValue = longer, r.present
	}
}
