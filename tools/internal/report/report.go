package report

import (
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// Phase names a stretch of a run, by its distance from the start.
type Phase struct {
	Name    string
	At, For time.Duration
}

// Report is the outcome of a run.
type Report struct {
	Overall Period           `json:"overall"`
	Phases  []*Period        `json:"phases,omitempty"`
	Kinds   map[string]*Jobs `json:"kinds"`
	Retries int64            `json:"ingest_retries"`
	Clocks  *Clocks          `json:"clocks,omitempty"`
	// Gateways has the main jobs by the gateway that took them. Moves counts the times that they left another.
	Gateways map[string]*Jobs `json:"gateways,omitempty"`
	Moves    int              `json:"gateway_moves"`
	// Misses counts the answers that were not complete, by their reason.
	Misses map[string]int `json:"misses,omitempty"`

	// Checked answers were compared with LinesChecked lines. The others gave none to compare.
	Checked      int      `json:"answers_checked"`
	LinesChecked int64    `json:"lines_checked"`
	Wrong        []string `json:"wrong"`

	seconds []Period
	// shards is the most that a summary has named.
	shards int
}

// New works out the figures. Jobs and requests belong to the second in which they were due.
func New(record drive.Record, phases []Phase) *Report {
	r := &Report{Kinds: map[string]*Jobs{}, Gateways: map[string]*Jobs{}, Misses: map[string]int{}, Wrong: []string{}, Clocks: newClocks(record)}
	r.layOut(record, phases)
	for _, job := range record.Jobs {
		r.addJob(job)
	}
	for i := range record.Ledgers {
		r.addLedger(&record.Ledgers[i])
	}
	for _, sample := range procs.JoinSamples(record.Usage) {
		for p := range r.periods(sample.Unix * 1e9) {
			p.samples = append(p.samples, sample)
		}
	}
	for _, event := range record.Events {
		for p := range r.periods(event.Unix * 1e9) {
			p.Events = append(p.Events, event.What)
		}
	}
	r.Overall.finish()
	r.Overall.addMachines(record.Machines)
	for _, p := range r.Phases {
		p.finish()
		p.addMachines(record.Machines)
	}
	for i := range r.seconds {
		r.seconds[i].finish()
	}
	for _, jobs := range r.Kinds {
		jobs.finish()
	}
	for _, jobs := range r.Gateways {
		jobs.finish()
	}
	return r
}

func (r *Report) layOut(record drive.Record, phases []Phase) {
	first, last := int64(math.MaxInt64), int64(0)
	for _, job := range record.Jobs {
		first, last = min(first, job.Due), max(last, job.Due)
		if job.Kind == drive.FloodKind && len(job.Answers) > 0 { // which may be all that there is
			last = max(last, job.Answers[0].Done-int64(time.Second))
		}
	}
	for _, l := range record.Ledgers {
		if len(l.Live) > 0 {
			first, last = min(first, l.Began), max(last, min(l.Ended, l.EndSlot*int64(l.Logs.Slot)+l.Shift-1))
		}
	}
	first = min(first, last)
	r.Overall = Period{Name: "overall", Unix: first / 1e9, Seconds: last/1e9 - first/1e9 + 1}
	for s := range r.Overall.Seconds {
		r.seconds = append(r.seconds, Period{Unix: r.Overall.Unix + s, Seconds: 1})
	}
	for _, p := range phases {
		r.Phases = append(r.Phases, &Period{Name: p.Name, Unix: r.Overall.Unix + int64(p.At/time.Second), Seconds: int64(p.For / time.Second)})
	}
}

// periods yields those that hold a wall-clock time.
func (r *Report) periods(t int64) iter.Seq[*Period] {
	return func(yield func(*Period) bool) {
		unix := t / 1e9
		if !r.Overall.holds(unix) || !yield(&r.Overall) || !yield(&r.seconds[unix-r.Overall.Unix]) {
			return
		}
		for _, p := range r.Phases {
			if p.holds(unix) && !yield(p) {
				return
			}
		}
	}
}

func (r *Report) addJob(job *drive.Job) {
	if job.Kind == drive.TailKind {
		return
	}
	r.addTo(job.Kind, job)
	for _, a := range job.Answers {
		r.shards = max(r.shards, a.Shards)
		if a.Status != oracle.Complete && a.Status != oracle.Stopped {
			r.Misses[fmt.Sprintf("%s %.160q", a.Status, a.Detail)]++
		}
	}
	if job.Kind != drive.FloodKind && job.Kind != drive.SlowReaderKind {
		for p := range r.periods(job.Due) {
			p.Jobs.add(job)
			if path, ok := pathOf(job); ok {
				p.paths = append(p.paths, path)
			}
		}
		r.addToGateway(job)
		if job.Long {
			r.addTo(LongJobs, job)
		} else {
			r.addTo(ShortJobs, job)
			r.addTo(ShortJobsWithoutFields, job.WithoutFields())
		}
	}
}

// These keys of Kinds are sums over the kinds of query.
const (
	ShortJobs              = "short"
	ShortJobsWithoutFields = "short, no fields"
	LongJobs               = "long"
)

func (r *Report) addTo(kind string, job *drive.Job) {
	if r.Kinds[kind] == nil {
		r.Kinds[kind] = new(Jobs)
	}
	r.Kinds[kind].add(job)
}

func (r *Report) addToGateway(job *drive.Job) {
	lines := &job.Answers[0]
	if r.Gateways[lines.Gateway] == nil {
		r.Gateways[lines.Gateway] = new(Jobs)
	}
	r.Gateways[lines.Gateway].add(job)
	r.Moves += lines.Moves
}

func (r *Report) addLedger(l *oracle.Ledger) {
	if len(l.Live) == 0 {
		return
	}
	r.Retries += l.Retries
	logs := gen.New(l.Logs)
	for i, sender := range l.Senders {
		for slot := l.FirstSlot; slot < l.EndSlot; slot++ {
			lines, due := int64(logs.Lines(sender, slot)), logs.Due(sender, slot)+l.Shift
			if lines == 0 || due > l.Ended {
				continue
			}
			sent, acked := l.Times(logs, i, slot)
			for p := range r.periods(due - 1) {
				p.Ingest.Requests++
				p.Ingest.DueLines += lines
				p.Ingest.waits = append(p.Ingest.waits, time.Duration(min(acked, l.Ended)-due))
				if acked == oracle.Never {
					p.Ingest.Unacknowledged++
				} else if shares, at := l.Live[i].Shares, int(slot-l.FirstSlot); at < len(shares) {
					p.Ingest.acks = append(p.Ingest.acks, newAck(due, sent, acked, lines, shares[at]))
				}
			}
			for p := range r.periods(acked) {
				p.Ingest.SavedLines += lines
			}
		}
	}
}

// Judge notes the verdict on each answer, given its tally over all the lines.
func (r *Report) Judge(answers []*oracle.Answer, tallies []oracle.Tally, lines int64) {
	r.LinesChecked = lines
	for i, a := range answers {
		if a.Status == oracle.Complete || a.Status == oracle.Partial {
			r.Checked++
		}
		if wrong := oracle.Judge(a, &tallies[i]); wrong != "" {
			r.Wrong = append(r.Wrong, fmt.Sprintf("at %.3f, %s %s: %s", float64(a.Sent)/1e9, a.Status, drive.RequestText(&a.Question), wrong))
		}
	}
}

// Err says whether any answer was wrong.
func (r *Report) Err() error {
	if len(r.Wrong) > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s", len(r.Wrong), r.Wrong[0])
	}
	return nil
}
