package gen

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// taker returns something to search for in a line, or "" if the line has nothing suitable.
type taker func(*line.Record) string

// sample takes a value from a random line of the range. Every line is about as likely as any other.
func (q *Queries) sample(take taker) string {
	const tries = 1000
	first := q.logs.SlotAt(q.from)
	slots := max(1, int(q.logs.SlotAt(q.to)-first))
	oldest := q.from.Add(-q.logs.config.Shape.Spread() - maxLateness).UnixNano()
	for range tries {
		sender, _ := slices.BinarySearch(q.upTo, q.float()*q.upTo[len(q.upTo)-1])
		q.batch.Reset()
		q.logs.Append(&q.batch, sender, first+int64(q.below(slots)))
		records := q.batch.Records
		start := q.below(len(records))
		for i := range records {
			r := &records[(start+i)%len(records)]
			if r.Time < oldest || r.Time >= q.to.Add(q.logs.config.Slot).UnixNano() {
				continue
			}
			if value := take(r); value != "" {
				return strings.Clone(value) // the batch is reused
			}
		}
	}
	return "nothing"
}

func field(r *line.Record, name string) string {
	value, _ := r.Field(name)
	return value
}

func (q *Queries) sampleField(name string) string {
	return q.sample(func(r *line.Record) string { return field(r, name) })
}

// rareID asks for an ID that was logged, half the time for its errors alone.
func (q *Queries) rareID() Filter {
	errorsOnly := q.below(2) == 0
	id := Clause{Value: q.sample(func(r *line.Record) string {
		if errorsOnly && field(r, "level") != "error" {
			return ""
		}
		if q.real() {
			return q.idIn(r)
		}
		order, _ := OrderIn(r.Message)
		if q.busyOrders[order] {
			return ""
		}
		return order
	})}
	if errorsOnly {
		return Filter{onlyErrors, id}
	}
	return Filter{id}
}

var (
	idPattern    = regexp.MustCompile(`\b[0-9a-f]{8}(?:(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]*)\b`)
	longWord     = regexp.MustCompile(`[0-9A-Za-z]{8,}`)
	wordToNumber = regexp.MustCompile(`([A-Za-z]{3,}[ =:#-]{1,2})(\d)\d*`)
)

// anyMatch returns the submatches of one of the pattern's matches in the line's message, or nil.
func (q *Queries) anyMatch(pattern *regexp.Regexp, r *line.Record) []string {
	all := pattern.FindAllStringSubmatch(r.Message, 16)
	if len(all) == 0 {
		return nil
	}
	return all[q.below(len(all))]
}

func (q *Queries) idIn(r *line.Record) string {
	match := q.anyMatch(idPattern, r)
	if match == nil {
		return ""
	}
	return match[0]
}

// insideWord takes six characters from the middle of a word.
func (q *Queries) insideWord(r *line.Record) string {
	const length = 6
	match := q.anyMatch(longWord, r)
	if match == nil {
		return ""
	}
	return match[0][1+q.below(len(match[0])-length-1):][:length]
}

// expressionFor turns "took 532" into `took 5\d\d\D`.
func (q *Queries) expressionFor(r *line.Record) string {
	match := q.anyMatch(wordToNumber, r)
	if match == nil {
		return ""
	}
	return match[1] + match[2] + strings.Repeat(`\d`, len(match[0])-len(match[1])-1) + `\D`
}
