package serve

import (
	"cmp"
	"sort"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// cellsJob answers a request for a page of a stats stage's cells. It sums every cell from the page's start on, and
// leaves them in the node's cellMemory for the pages that follow. If they outgrow its share of that memory, it
// gives up those with the last places, which a later request then sums.
//
// A job needs a permit to have a share, and a scarcer one if what cannot be divided outgrows that: one cell,
// or the diverted batches. With none free, it drops what it has, and starts again once it gets one.
type cellsJob struct {
	request *msg.Count
	session *session
	account cellAccount
	// begin starts the count from nothing.
	begin    func()
	counts   segment.Counts
	counter  segment.Counter // nil once it has finished
	holdings holdings
	summed   *summedCells
}

// summedCells is what one count has found, in one snapshot.
type summedCells struct {
	table *agg.Table
	// order lists the cells by their places. It is nil until the count has ended.
	order []int32
	// common has what every page says.
	common msg.Counts
}

func newCellsJob(m *msg.Count, plan *segment.Plan, stats *agg.Plan, known *diversions, s *session) *cellsJob {
	j := &cellsJob{request: m, session: s, account: cellAccount{memory: &s.server.cells}}
	if m.Page.Ceilings {
		stats = cmp.Or(stats.ForCeilings(), stats)
	}
	j.begin = func() {
		table := stats.NewTable()
		table.Partitions, table.Pause = agg.NewPartitionSet(m.Page.Partitions), s.giveWay
		table.From, table.Only, table.Leading = m.Page.From, agg.SetOf(m.Page.Only), m.Page.Leading
		j.summed = &summedCells{table: table}
		j.holdings = newHoldings(m, known, s)
		j.counts = segment.Counts{Step: m.Step, Stats: stats, Cells: table}
		j.counts.Folded, j.counts.Omitted = foldedAndOmitted(m, known)
		j.counter = s.snapshot.Count(plan, m.From, m.To, &j.counts)
	}
	j.summed = s.server.cells.take(m)
	if j.summed == nil {
		j.begin()
	}
	j.summed.table.Pause = s.giveWay
	return j
}

// giveWay is Pause for work that cannot stop halfway. If no reply is wanted, the request ends after this step.
func (s *session) giveWay() { _ = s.Pause() }

func (j *cellsJob) Step() (msg.Reply, error) {
	if !j.account.mayRun() {
		return nil, errNoRoom
	}
	for start := time.Now(); time.Since(start) < stepTime; {
		var err error
		switch s := j.summed; {
		case j.request.Page.MaxCells > 0 && (s.table.Len() > j.request.Page.MaxCells || s.table.To != agg.LastPlace):
			return &msg.Counts{Outcome: msg.ManyCells}, nil
		case j.hasUnsendableCell():
			return &msg.Counts{Outcome: msg.TooLarge}, nil
		case j.counter != nil:
			err = j.countSome()
		case !j.holdings.done():
			err = j.holdings.step(&s.common)
		case s.order == nil:
			s.table.Trim()
			s.order, s.common.Total, s.common.Census = s.table.Order(), j.counts.Lines, j.counts.Census
		default:
			return j.page()
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (j *cellsJob) countSome() error {
	done, err := j.counter.Next()
	switch {
	case err != nil:
		return err
	case j.counts.DivertedBytes > maxDivertedBytes:
		return errManyDiverted
	case done:
		j.closeCounter()
	}
	return j.fit()
}

// fit brings the job within its share of the memory, or else under a permit.
func (j *cellsJob) fit() error {
	table, account := j.summed.table, &j.account
	if account.charge(table.Bytes() + j.counts.DivertedBytes) {
		share := account.share()
		for narrowed := true; narrowed && table.Bytes() > share; {
			narrowed = table.Narrow()
		}
		if max(table.Bytes(), j.counts.DivertedBytes) > max(share, leastCellBytes) {
			account.oversized.wanted = true
		}
		if account.charge(table.Bytes() + j.counts.DivertedBytes) {
			return nil
		}
	}
	j.closeCounter()
	j.begin()
	return errNoRoom
}

// hasUnsendableCell reports whether a cell is surely too large for any page. Until the count ends, a cell may yet shrink.
func (j *cellsJob) hasUnsendableCell() bool {
	table := j.summed.table
	if j.counter != nil {
		return table.Bytes() > max(maxOversizedBytes, j.account.memory.bytes/2)
	}
	if j.summed.order == nil && j.holdings.done() && table.Bytes() > wire.MaxFrameBytes {
		for cell := range table.All {
			if table.CellBytes(cell) > wire.MaxFrameBytes {
				return true
			}
		}
	}
	return false
}

func (j *cellsJob) page() (msg.Reply, error) {
	page, table, order, reply := &j.request.Page, j.summed.table, j.summed.order, j.summed.common
	indexOf := func(p agg.Place) int {
		return sort.Search(len(order), func(i int) bool { return !table.Place(int(order[i])).Before(p) })
	}
	first := indexOf(page.From)
	cells, taken := table.AppendCells(nil, order[first:max(first, indexOf(page.To))], page.Bytes, page.Later)
	reply.States, reply.Next = cells, table.To
	if first+taken < len(order) {
		reply.Next = table.Place(int(order[first+taken]))
		if bytes := table.CellBytes(int(order[first+taken])); bytes > msg.LargeCellBytes {
			reply.NeedBytes = bytes
		}
	}
	for i := 0; i < len(j.counts.Diverted) && !page.Later; i++ {
		d := &j.counts.Diverted[i]
		reply.Diverted = append(reply.Diverted, msg.DivertedCounts{Ref: d.BatchRef, Home: d.Home, States: d.Cells.Encode()})
		j.session.giveWay()
	}
	switch {
	case len(reply.States) > maxCountBytes:
		return &msg.Counts{Outcome: msg.TooLarge}, nil
	case reply.Size() > maxCountBytes:
		return nil, tooLarge(&reply)
	}
	if page.Later || reply.Next != agg.LastPlace {
		j.session.park, j.session.paged, reply.Cutoff = true, j, table.Cutoff()
	}
	return &reply, nil
}

// keepCells follows the barrier, and leaves the cells of a page's job for later pages. Those
// come with their own session's verdict, so they must not find cells that no peer has vouched for.
func (s *session) keepCells() {
	if j := s.paged; j != nil && !s.unproven && s.snapshot.LeftOut() == nil {
		j.summed.table.Pause = nil
		s.server.cells.keep(j.request, j.summed)
	}
	s.paged = nil
}

func (j *cellsJob) shrink() { j.account.release() }

func (j *cellsJob) closeCounter() {
	if j.counter != nil {
		j.counter.Close()
		j.counter = nil
	}
}

func (j *cellsJob) Close() {
	j.closeCounter()
	j.shrink()
}
