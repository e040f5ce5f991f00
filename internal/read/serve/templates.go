package serve

import (
	"cmp"
	"encoding/binary"
	"math"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/rank"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A count by template is large from largeTemplateBytes. At maxTemplateBytes it gives up the rows of the rarer half.
const largeTemplateBytes, maxTemplateBytes = largeCells * cellBytes, 48 << 20

// templatesJob answers a msg.Count that asks for Templates. It counts the range, and then the earlier one, in one snapshot.
type templatesJob struct {
	// The countJob keeps the permit for a large count, and the current counter.
	countJob
	patterns  *template.Set // or nil
	templates segment.TemplateCounts
	// owesBefore says that the earlier range is yet to be begun, and pruned that some rows have been given up.
	owesBefore, pruned bool
}

func newTemplatesJob(m *msg.Count, plan *segment.Plan, known *diversions, s *session, largeCounts *semaphore) Job {
	if steps, _ := m.TrendSteps(); steps > msg.MaxTrendSteps {
		return ready{&msg.ReadRefused{Reason: "the count has too many steps"}}
	}
	j := &templatesJob{countJob: countJob{request: m, session: s, plan: plan, known: known, largeCounts: largeCounts}}
	if len(m.Only) > 0 {
		j.patterns = template.NewSet(m.Only)
	}
	j.begin()
	return newCountOrList(j, m, plan, s)
}

// begin starts from nothing.
func (j *templatesJob) begin() {
	m := j.request
	steps, _ := m.TrendSteps()
	j.templates = segment.TemplateCounts{TemplateQuestion: segment.TemplateQuestion{Width: msg.FirstStepCell + int(steps), Patterns: j.patterns}}
	j.holdings = newHoldings(m, j.known, j.session)
	j.owesBefore, j.pruned = m.Compare > 0, false
	j.beginRange(m.From, m.To, m.Step, msg.FirstStepCell)
}

func (j *templatesJob) beginRange(from, to, step int64, cell int) {
	j.closeCounter()
	j.templates.FirstCell = cell
	counts := &segment.Counts{Step: step, Templates: &j.templates}
	counts.Folded, counts.Omitted = foldedAndOmitted(j.request, j.known)
	j.counter = j.session.snapshot.Count(j.plan, from, to, counts)
}

func (j *templatesJob) Step() (msg.Reply, error) {
	if j.waiting && !j.grow() {
		return nil, errNoRoom
	}
	for start := time.Now(); time.Since(start) < stepTime; {
		var err error
		switch m := j.request; {
		case j.counter != nil:
			err = j.countSome()
		case j.owesBefore:
			j.owesBefore = false
			j.beginRange(m.From-m.Compare, m.To-m.Compare, 0, msg.BeforeCell)
		case !j.holdings.done():
			err = j.holdings.step(&j.reply)
		default:
			return j.finish()
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (j *templatesJob) countSome() error {
	done, err := j.counter.Next()
	switch t := &j.templates; {
	case err != nil:
		return err
	case t.DivertedBytes > maxTemplateBytes:
		return errManyDiverted
	case t.Bytes+t.DivertedBytes > largeTemplateBytes && !j.large && !j.grow():
		j.begin()
		return errNoRoom
	case t.Bytes > maxTemplateBytes && j.patterns == nil:
		j.prune()
	}
	if done {
		j.closeCounter()
	}
	return nil
}

// templateRow is a row with what it is ranked by.
type templateRow struct {
	key    string
	cells  []uint64
	weight float64
}

// weigh lists the rows, but for that of no pattern. A row weighs its lines in the range, and more if it has grown.
func (j *templatesJob) weigh() []templateRow {
	rows := make([]templateRow, 0, len(j.templates.Rows))
	for key, cells := range j.templates.Rows {
		if key == segment.NoPattern {
			continue
		}
		var lines uint64
		for _, count := range cells[msg.FirstStepCell:] {
			lines += count
		}
		const grownWeight = 16
		weight := float64(lines)
		if j.request.Compare > 0 && lines > 2*cells[msg.BeforeCell] {
			weight *= grownWeight
		}
		rows = append(rows, templateRow{key, cells, weight})
	}
	return rows
}

func heaviestFirst(a, b *templateRow) int {
	if a.weight != b.weight {
		return cmp.Compare(b.weight, a.weight)
	}
	return strings.Compare(a.key, b.key)
}

func (j *templatesJob) giveUp(r *templateRow) {
	j.templates.GiveUp(r.key)
	j.pruned = true
}

func (j *templatesJob) prune() {
	rows := j.weigh()
	for _, r := range rank.Sorted(rows, func(a, b *templateRow) int { return heaviestFirst(b, a) }) {
		if j.templates.Bytes <= maxTemplateBytes/2 {
			return
		}
		j.giveUp(r)
	}
}

// cut gives up the rows that the credit has no room for. Half of it goes to the heaviest. The rest goes to
// others, which each shard draws by its own lots, so that many shards together name far more templates than one can.
func (j *templatesJob) cut() {
	var row msg.Table
	// A small credit means many shards. They name enough between them with a third of it, and the gateway has that much less to read.
	const smallCredit = 128 << 10
	room := j.request.Bytes
	if room < smallCredit {
		room /= 3
	}
	keep := func(rows []templateRow, until int) (left []templateRow) {
		for _, r := range rank.Sorted(rows, heaviestFirst) {
			row = appendTemplateRow(row[:0], r.key, r.cells)
			room -= len(row)
			r.cells = nil
			if room <= until {
				break
			}
		}
		for _, r := range rows {
			if r.cells != nil {
				left = append(left, r)
			}
		}
		return left
	}
	rows := keep(j.weigh(), room/2)
	for i := range rows {
		lot := xxh3.HashStringSeed(rows[i].key, uint64(j.request.Shard))
		rows[i].weight = math.Sqrt(rows[i].weight) / float64(lot>>11+1)
	}
	for _, r := range keep(rows, 0) {
		j.giveUp(&r)
	}
}

func appendTemplateRow(table msg.Table, key string, counts []uint64) msg.Table {
	var room [msg.FirstStepCell + msg.MaxTrendSteps]msg.Cell
	cells := room[:0]
	for step, lines := range counts {
		if lines > 0 {
			cells = append(cells, msg.Cell{Step: int64(step), Count: lines})
		}
	}
	return table.AppendRow(key, key != segment.NoPattern, cells)
}

// encodeTemplates spells each key as its place among the patterns, if there are any. It stops once the table has over so many bytes.
func encodeTemplates(rows segment.TemplateRows, patterns *template.Set, bytes int) (table msg.Table, whole bool) {
	for key, cells := range rows {
		if key != segment.NoPattern && patterns != nil {
			key = string(binary.AppendUvarint(nil, uint64(patterns.Place(key))))
		}
		table = appendTemplateRow(table, key, cells)
		if len(table) > bytes {
			return nil, false
		}
	}
	return table, true
}

// EncodeTemplates returns the table that a node with these counts would send, and reports whether it gave up rows to fit the credit.
func EncodeTemplates(request *msg.Count, counts segment.TemplateCounts) (_ msg.Table, cut bool) {
	j := &templatesJob{countJob: countJob{request: request}, patterns: counts.Patterns, templates: counts}
	table := j.table()
	return table, j.pruned
}

func (j *templatesJob) table() msg.Table {
	table, whole := encodeTemplates(j.templates.Rows, j.patterns, j.request.Bytes)
	if !whole {
		j.cut()
		table, _ = encodeTemplates(j.templates.Rows, j.patterns, math.MaxInt)
	}
	return table
}

func (j *templatesJob) finish() (msg.Reply, error) {
	reply := &j.reply
	reply.Table = j.table()
	if j.pruned {
		reply.MaxUndercount = 1 // The gateway asks again about its patterns, whatever is short.
	}
	for _, d := range j.templates.Diverted {
		table, _ := encodeTemplates(d.Rows, nil, math.MaxInt)
		reply.Diverted = append(reply.Diverted, msg.DivertedCounts{Ref: d.BatchRef, Home: d.Home, Table: table})
	}
	if reply.Size() > maxCountBytes {
		return nil, tooLarge(reply)
	}
	j.session.park = j.pruned
	return reply, nil
}
