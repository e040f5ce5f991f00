package term

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// logLine is what a Printer shows of an api.Line. It is read in place, and reused, since a map for each line would take most of an export's time.
type logLine struct {
	id, shard, dataset, cluster, message string
	time                                 time.Time
	fields                               []field
	arena                                scan.Arena
	// orders has how earlier lines' fields were sorted, by a hash of their names' lengths. Most lines repeat another's names.
	orders [256][]int
}

// DatasetColumn shows a line's dataset, unless the line has a field of that name.
const DatasetColumn = "dataset"

// ClusterColumn shows the cluster that a line came from. It is also the name for that in queries.
const ClusterColumn = query.ClusterField

type field struct{ name, value string }

// elements returns the value of a name that leads into an array, as a stage reads it.
func (l *logLine) elements(name string) string {
	var r line.Record
	for _, f := range l.fields {
		if strings.HasPrefix(name, f.name) {
			r.Fields = append(r.Fields, line.Field{Name: f.name, Value: f.value})
		}
	}
	value, _ := query.ValueOf(&r, name)
	return value
}

// parse reads the API's JSON, which must not change while the line is in use.
func (l *logLine) parse(raw []byte) error {
	l.id, l.shard, l.dataset, l.cluster, l.message, l.time, l.fields = "", "", "", "", "", time.Time{}, l.fields[:0]
	l.arena.Reset()
	var timeErr error
	j := scan.NewJSON(scan.String(raw), &l.arena)
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch j.Key() {
		case "id":
			l.id = j.String()
		case "shard":
			l.shard = j.Raw()
		case DatasetColumn:
			l.dataset = j.String()
		case "cluster":
			l.cluster = j.String()
		case "time":
			l.time, timeErr = time.Parse(time.RFC3339, j.String())
		case "message":
			l.message = j.String()
		case "fields":
			for ok := j.Enter('{'); ok; ok = j.More('}') {
				l.fields = append(l.fields, field{j.Key(), j.String()})
			}
		default:
			j.Raw()
		}
	}
	return errors.Join(j.Err(), timeErr)
}

func (l *logLine) field(name string) (value string, ok bool) {
	for _, f := range l.fields {
		if f.name == name {
			return f.value, true
		}
	}
	return "", false
}

// byName returns the indexes of the fields, in the order of their names.
func (l *logLine) byName() []int {
	var hash uint8
	for _, f := range l.fields {
		hash = hash*31 + uint8(len(f.name))
	}
	order := l.orders[hash]
	if len(order) != len(l.fields) {
		order = order[:0]
		for i := range l.fields {
			order = append(order, i)
		}
		l.orders[hash] = order
	}
	compare := func(a, b int) int { return strings.Compare(l.fields[a].name, l.fields[b].name) }
	if !slices.IsSortedFunc(order, compare) {
		slices.SortFunc(order, compare)
	}
	return order
}
