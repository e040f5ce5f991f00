package serve

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/rank"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

const (
	// maxCells, at about cellBytes each, and maxLongBytes of long values bound a count's memory.
	// Past either the rarer half of the values is dropped, and the reply owns up to that in its MaxUndercount.
	maxCells, cellBytes, maxLongBytes = 2 * msg.MaxCountSteps, 128, maxCountBytes
	// maxNeededCells is for the rows that cannot be dropped: one with no value, and as many values as a second pass asks for.
	maxNeededCells = 3 * msg.MaxCountSteps
	// maxDivertedBytes bounds the memory of the diverted batches that are counted apart.
	maxDivertedBytes = 64 << 20
	// A count of over largeCells needs one of a node's maxLargeCounts permits, so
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
	stats   *agg.Plan // nil unless the count is by keys
	// largeCounts is the node's. large is set while this job is among them, and waiting until it can be.
	largeCounts    *semaphore
	large, waiting bool
	counts         segment.Counts
	counter        segment.Counter // nil once it has finished
	only           map[string]bool
	// prefix is the request's Prefix, after query.Fold.
	prefix string
	sifted int // the size that the last sift left
	pruned int // the cells that the last prune left
	work   int // as spend has noted
	// known holds the diverted batches that the gateway already knows of, or is nil.
	known    *diversions
	holdings holdings
	// sieve may be nil. No value that it keeps out has over floor lines.
	sieve *segment.Sieve
	floor uint64
	// mayPack lets a count that stands in for a valuesJob use the request's dictionary.
	mayPack bool
	// onlyDiverted says that a valuesJob gives all of the reply but its Diverted.
	onlyDiverted bool
	reply        msg.Counts
}

func newCountJob(m *msg.Count, plan *segment.Plan, stats *agg.Plan, known *diversions, s *session, largeCounts *semaphore) Job {
	if m.Aggregate == msg.CountStates {
		return newCountOrList(newCellsJob(m, plan, stats, known, s), m, plan, s)
	}
	byBuckets := func() *countJob { return newBucketCount(m, plan, stats, known, s, largeCounts) }
	if countsValues(m) {
		return newCountOrList(newValuesJob(m, plan, known, s, byBuckets), m, plan, s)
	}
	return newCountOrList(byBuckets(), m, plan, s)
}

func newBucketCount(m *msg.Count, plan *segment.Plan, stats *agg.Plan, known *diversions, s *session, largeCounts *semaphore) *countJob {
	j := &countJob{request: m, session: s, plan: plan, stats: stats, known: known, largeCounts: largeCounts, prefix: query.Fold(m.Prefix)}
	j.sieve, j.only = j.sieveOfWanted(), agg.SetOf(m.Only)
	j.begin()
	return j
}

// begin starts from nothing.
func (j *countJob) begin() {
	j.closeCounter()
	j.counts, j.reply, j.sifted = segment.Counts{Step: j.request.Step, By: j.request.By, Stats: j.stats, Sieve: j.sieve}, msg.Counts{}, 0
	j.pruned, j.counts.OnlyDiverted = 0, j.onlyDiverted
	if j.stats != nil {
		j.counts.Cells = j.stats.NewTable()
	} else if j.prefix == "" && j.only == nil {
		j.counts.AllowRows(j.request.From, j.request.To)
	}
	if !j.onlyDiverted {
		j.holdings = newHoldings(j.request, j.known, j.session)
	}
	j.counts.Folded, j.counts.Omitted = foldedAndOmitted(j.request, j.known)
	j.counter = j.session.snapshot.Count(j.plan, j.request.From, j.request.To, &j.counts)
}

// countOnlyDiverted begins again, for the diverted batches alone.
func (j *countJob) countOnlyDiverted() {
	j.onlyDiverted, j.holdings = true, holdings{}
	j.begin()
}

// foldedAndOmitted returns the diverted batches that a request counts as ordinary ones, and those that it leaves out. Either may be nil.
func foldedAndOmitted(m *msg.Count, known *diversions) (folded, omitted *segment.Folded) {
	if known != nil && m.Fold {
		folded = known.folded
	}
	if len(m.Omit) > 0 {
		omitted = segment.NewFolded(m.Omit)
	}
	return folded, omitted
}

// size is the count's memory, in cells.
func (j *countJob) size() int {
	return len(j.counts.Buckets) + (j.counts.LongBytes+j.counts.DivertedBytes)/cellBytes
}

// grow takes a permit for one of the large counts, if one is free.
func (j *countJob) grow() bool {
	j.large = j.largeCounts.tryAcquire(maxLargeCounts)
	j.waiting = !j.large
	return j.large
}

// shrink gives that permit back.
func (j *countJob) shrink() {
	if j.large {
		j.large = false
		j.largeCounts.release()
	}
}

func (j *countJob) Close() {
	j.closeCounter()
	j.counts, j.sieve = segment.Counts{}, nil // The reply is a part of the job, and may outlive it.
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
			if j.counts.DivertedBytes > maxDivertedBytes {
				return nil, errManyDiverted
			}
			if j.stats != nil {
				j.counts.CellsToBuckets()
			}
			if done || j.size() > 2*j.sifted+siftCells {
				j.sift()
			}
			if j.size() > largeCells && !j.large && !j.grow() {
				j.begin()
				return nil, errNoRoom
			}
			switch {
			case done && j.sieve.Filling():
				j.settleSieve()
			case done:
				j.closeCounter()
			case j.large && j.wantsSieve():
				j.sieve = segment.NewSieve()
				j.begin()
			case (len(j.counts.Buckets) > max(maxCells, j.pruned+maxCells/2) || j.counts.LongBytes > maxLongBytes) && !j.prune():
				return &msg.Counts{Outcome: msg.TooManySteps}, nil
			}
		case !j.holdings.done():
			if err := j.holdings.step(&j.reply); err != nil {
				return nil, err
			}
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

func (r *row) appendTo(table msg.Table) msg.Table {
	return table.AppendRow(r.value, r.present, r.cells)
}

// admits reports whether a bucket passes the request's Prefix.
func (j *countJob) admits(b segment.Bucket) bool {
	return j.prefix == "" || strings.HasPrefix(query.Fold(b.Value), j.prefix)
}

// sift drops the cells that the request's Prefix or Only leaves out. Those that
// only the last does still count in the total.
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

// rows groups by value the buckets that the request admits.
func (j *countJob) rows(buckets map[segment.Bucket]uint64) []row {
	var rows []row
	var index map[segment.Bucket]int
	var cells []msg.Cell
	if j.request.Step == 0 { // each value has one bucket
		rows, cells = make([]row, 0, len(buckets)), make([]msg.Cell, len(buckets))
	} else if len(buckets) > 0 {
		index = map[segment.Bucket]int{}
	}
	for bucket, count := range buckets {
		if !j.admits(bucket) {
			continue
		}
		j.spend()
		cell := msg.Cell{Step: j.counts.StepOf(bucket.Time), Count: count}
		bucket.Time = 0
		i, known := index[bucket]
		if !known {
			i = len(rows)
			if index != nil {
				index[bucket] = i
			}
			rows = append(rows, row{value: bucket.Value, present: !bucket.Absent && j.request.By != ""})
			if cells != nil {
				rows[i].cells = cells[i : i : i+1]
			}
		}
		rows[i].total += count
		rows[i].cells = append(rows[i].cells, cell)
	}
	return rows
}

// appendGridRows appends the rows that the count has kept out of its buckets.
func (j *countJob) appendGridRows(rows []row) []row {
	values, used := 0, 0
	for _, steps := range j.counts.Rows() {
		values++
		for _, lines := range steps {
			used += int(min(lines, 1))
		}
	}
	rows, cells := slices.Grow(rows, values), make([]msg.Cell, 0, used)
	for b, steps := range j.counts.Rows() {
		r, first := row{value: b.Value, present: !b.Absent && j.request.By != ""}, j.counts.StepOf(b.Time)
		for i, lines := range steps {
			if lines > 0 {
				r.total, cells = r.total+lines, append(cells, msg.Cell{Step: first + int64(i), Count: lines})
			}
		}
		r.cells, cells = cells, cells[len(cells):]
		rows = append(rows, r)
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

// prune drops values until at most half of each bound is left, but keeps the lines with no value, the
// largest value, and any that the request lists. It reports false if those alone are too much.
func (j *countJob) prune() bool {
	j.sift()
	kept, cells, bytes := map[string]bool{}, 0, 0
	for _, r := range rank.Sorted(j.rows(j.counts.Buckets), compareRows) {
		j.spend()
		cells, bytes = cells+len(r.cells), bytes+len(r.value)
		needed := j.only != nil || !r.present || len(kept) == 0
		if !needed && (cells > maxCells/2 || bytes > maxLongBytes/2) {
			j.reply.MaxUndercount += r.total
			break
		}
		if len(r.cells) > msg.MaxCountSteps || cells > maxNeededCells || bytes > maxLongBytes/2 {
			return false
		}
		if r.present {
			kept[r.value] = true
		}
	}
	j.counts.Drop(func(b segment.Bucket, count uint64) bool {
		j.spend()
		dropped := !b.Absent && !kept[b.Value]
		if dropped {
			j.reply.Total += count
		}
		return dropped
	})
	j.sifted, j.pruned = j.size(), len(j.counts.Buckets)
	return true
}

func (j *countJob) finish() (msg.Reply, error) {
	reply, rows := &j.reply, j.rows(j.counts.Buckets)
	rows = j.appendGridRows(rows)
	reply.Total += j.counts.Sifted
	pruned, bytes := reply.MaxUndercount > 0, 0
	var packed msg.PackedCounts
	if j.mayPack && !pruned && j.sieve == nil {
		packed, rows = j.session.server.dictionaries.packRows(reply, rows, &j.request.Dictionary)
	}
	for i := range rows {
		bytes += msg.CountRowBytes(len(rows[i].value), rows[i].total)
	}
	credit, spilled := j.request.Bytes, 0
	if j.only != nil {
		credit = math.MaxInt
	}
	reply.Table = slices.Grow(reply.Table, min(bytes, credit))
	for i := range rows {
		r := &rows[i]
		if len(r.cells) > msg.MaxCountSteps {
			return &msg.Counts{Outcome: msg.TooManySteps}, nil
		}
		reply.Total += r.total
		reply.Table = r.appendTo(reply.Table)
		if len(reply.Table) > credit { // It will be cut, so only its size matters.
			spilled, reply.Table = spilled+len(reply.Table), reply.Table[:0]
		}
		j.spend()
	}
	if size := spilled + reply.Size(); size > credit {
		j.cut(rows, size)
	}
	reply.Packed = packed // It has a credit of its own.
	if j.floor > 0 {
		reply.MaxUndercount, reply.NeedBytes = max(reply.MaxUndercount, j.floor), 0
	}
	reply.WholeRows = reply.MaxUndercount > 0 && !pruned
	for _, d := range j.counts.Diverted {
		if d.Cells != nil {
			own := segment.Counts{Step: j.request.Step, Cells: d.Cells}
			own.CellsToBuckets()
			d.Buckets = own.Buckets
		}
		share := msg.DivertedCounts{Ref: d.BatchRef, Home: d.Home}
		for _, r := range j.rows(d.Buckets) {
			share.Table = r.appendTo(share.Table)
		}
		reply.Diverted = append(reply.Diverted, share)
	}
	if reply.Size() > maxCountBytes {
		return nil, tooLarge(reply)
	}
	j.session.park = j.session.park || reply.MaxUndercount > 0
	return reply, nil
}

// spend notes the work on one cell in a long step, which gives way now and then.
func (j *countJob) spend() {
	const pauseEvery = 512
	j.work++
	if j.work%pauseEvery == 0 {
		j.session.giveWay()
	}
}

// cut keeps the largest rows that fit the credit, and at least one value. size is that of them all.
func (j *countJob) cut(rows []row, size int) {
	reply := &j.reply
	if reply.MaxUndercount == 0 && size <= maxCountBytes {
		reply.NeedBytes = size
	}
	reply.Table = reply.Table[:0]
	hasValue := false
	for _, r := range rank.Sorted(rows, compareRows) {
		j.spend()
		table := r.appendTo(reply.Table)
		if len(table) > j.request.Bytes && hasValue {
			reply.MaxUndercount += r.total
			return
		}
		reply.Table, hasValue = table, r.present
	}
}
