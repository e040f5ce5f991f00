package search

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// statsTable turns a settled counter's replies into rows. It lists the shards' shares of each row, and then merges
// those of one row at a time. So it holds the replies, one row's states, and a bounded number of results.
type statsTable struct {
	*counter
	*statsJob
	// run takes the finished rows.
	run *tableRun
	// wanted, if set, has the only groups for which every shard has given all its lines.
	wanted map[string]bool
	// groups has the lines of each row, and shares their encoded states, which point into the replies.
	groups map[rowID]rowLines
	shares []share
	rows   []statsRow
	lines  uint64
	census []agg.Census
	// dropped says that trim has left out a row.
	dropped bool
}

// rowID names a row. A plain count's lines with no value have no key.
type rowID struct {
	step   int64
	key    string
	hasKey bool
}

// rowLines counts a row's lines. last is the index of its last share, plus one.
type rowLines struct {
	lines uint64
	last  int
}

// share is one shard's or one diverted batch's part in a row. previous is like rowLines.last.
type share struct {
	states   []byte
	previous int
}

type statsRow struct {
	rowID
	results []agg.Result
	// steps has the rows of a group's steps, if top ranks groups over the whole range. The row itself is then not in the reply.
	steps []statsRow
}

const (
	// maxGroups, at about 100 bytes each, and maxShares, at 32, bound a table's memory.
	maxGroups, maxShares = 2 << 20, 4 << 20
	// maxStatsValues bounds the results of a reply with steps, over all its functions.
	maxStatsValues = 200_000
	// resultBytes is about the memory of one result in a reply.
	resultBytes = 400
)

func (t *statsTable) fill() error {
	if t.err != nil {
		return t.err
	}
	t.groups = map[rowID]rowLines{}
	if t.only != nil {
		t.wanted = make(map[string]bool, len(t.only))
		for _, key := range t.only {
			t.wanted[key] = true
		}
	}
	err := t.eachPart(func(part countPart) error {
		if part.reply != nil {
			t.census = agg.MergeCensuses(t.census, part.reply.Census)
		}
		return t.addShares(part.table, part.states)
	})
	if err != nil {
		return err
	}
	if len(t.groups) == 0 && len(t.plan.By) == 0 && t.request.Step == 0 {
		t.groups[rowID{}] = rowLines{} // so that no lines read as a count of 0
	}
	if t.ranksGroups() {
		return t.addHighestGroups()
	}
	for id, group := range t.groups {
		if err := t.addRow(id, t.spanOf(id), group); err != nil {
			return err
		}
	}
	return nil
}

func (t *statsTable) addShares(table msg.Table, states []byte) error {
	var failure error
	err := table.Rows(&t.cells, func(key []byte, present bool, cells []msg.Cell) {
		wanted := !present || t.wanted == nil || t.wanted[string(key)]
		for i := 0; i < len(cells) && failure == nil; i++ {
			var own []byte
			own, states, failure = t.plan.CutStates(states)
			t.lines += cells[i].Count
			if wanted && failure == nil {
				failure = t.addShare(rowID{t.stepper.stepOf(cells[i].Step), scan.String(key), present}, cells[i].Count, own)
			}
		}
	})
	return cmp.Or(err, failure)
}

func (t *statsTable) addShare(id rowID, lines uint64, states []byte) error {
	group := t.groups[id]
	group.lines += lines
	if len(states) > 0 {
		t.shares = append(t.shares, share{states, group.last})
		group.last = len(t.shares)
	}
	t.groups[id] = group
	switch {
	case len(t.groups) > maxGroups || len(t.shares) > maxShares:
		return errTooLarge
	case t.call.overdue(valueWork / 4):
		return errOverdue
	case len(t.groups)+len(t.shares)/4 > largeTally && !t.large:
		return t.grow()
	}
	return nil
}

// addRow adds a row for the lines of some parts, which lie in a span of time.
func (t *statsTable) addRow(id rowID, span time.Duration, parts ...rowLines) error {
	row, err := t.merged(id, span, parts...)
	if err != nil {
		return err
	}
	if t.streams {
		t.call.overdue(rowWork) // The next row heeds that.
		return t.pass(row)
	}
	t.rows = append(t.rows, row)
	if len(t.rows) > 2*t.maxRows()+1024 {
		t.trim()
	}
	return nil
}

// merged returns the row for the lines of some parts.
func (t *statsTable) merged(id rowID, span time.Duration, parts ...rowLines) (statsRow, error) {
	states, lines := t.plan.NewStates(), uint64(0)
	for _, part := range parts {
		lines += part.lines
		for at := part.last; at > 0; at = t.shares[at-1].previous {
			encoded := t.shares[at-1].states
			if err := states.Merge(encoded); err != nil {
				return statsRow{}, err
			}
			if t.call.overdue(1 + len(encoded)/4) {
				return statsRow{}, errOverdue
			}
		}
	}
	if t.call.overdue(2 * valueWork) {
		return statsRow{}, errOverdue
	}
	return statsRow{rowID: id, results: t.plan.Results(states, lines, span)}, nil
}
