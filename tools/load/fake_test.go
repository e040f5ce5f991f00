package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// fakeGateway is the simplest right store: it filters and sorts one list. Its
// hooks let a test make it lie.
type fakeGateway struct {
	alterStored  func([]line.Record) []line.Record
	alterLines   func([]api.Line) []api.Line
	alterCount   func(*api.Count)
	alterFields  func(*api.Fields)
	alterSummary func(*api.Summary)

	mu    sync.Mutex
	keys  map[string]bool
	lines []line.Record
}

func (f *fakeGateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply := json.NewEncoder(w)
	var err error
	switch r.URL.Path {
	case "/healthz":
		w.Header().Set(api.ClockHeader, fmt.Sprint(time.Now().UnixNano()))
	case "/api/v1/cluster":
		err = reply.Encode(api.Cluster{Shards: make([]api.ShardStatus, 2)})
	case "/api/v1/ingest":
		err = f.ingest(reply, r)
	case "/api/v1/search":
		err = f.search(reply, r)
	case "/api/v1/count":
		err = f.count(reply, r)
	case "/api/v1/fields":
		err = f.fields(reply, r)
	case "/api/v1/parse":
		_, err = syntax.Parse(r.FormValue("q"))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func (f *fakeGateway) ingest(reply *json.Encoder, r *http.Request) error {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	var records []line.Record
	for text := range bytes.Lines(body) {
		var object map[string]string
		if err := json.Unmarshal(text, &object); err != nil {
			return err
		}
		at, err := time.Parse(time.RFC3339Nano, object["time"])
		if err != nil {
			return err
		}
		record := line.Record{Time: at.UnixNano(), Message: object["message"]}
		for name := range maps.Keys(object) {
			if name != "time" && name != "message" {
				record.Fields = append(record.Fields, line.Field{Name: name, Value: object[name]})
			}
		}
		records = append(records, record)
	}
	accepted := api.Accepted{Accepted: len(records)}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.alterStored != nil {
		records = f.alterStored(records)
	}
	if f.keys == nil {
		f.keys = map[string]bool{}
	}
	if key := r.Header.Get("Idempotency-Key"); !f.keys[key] {
		f.keys[key], f.lines = true, append(f.lines, records...)
	}
	return reply.Encode(accepted)
}

func (f *fakeGateway) matches(r *http.Request) (found []api.Line, err error) {
	q, err := syntax.Parse(r.FormValue("q"))
	if err != nil {
		return nil, err
	}
	from, _ := time.Parse(time.RFC3339Nano, r.FormValue("from"))
	to, _ := time.Parse(time.RFC3339Nano, r.FormValue("to"))
	f.mu.Lock()
	lines := f.lines
	f.mu.Unlock()
	for i, record := range lines {
		if at := time.Unix(0, record.Time); !at.Before(from) && at.Before(to) && q.Match(&record) {
			l := api.Line{ID: fmt.Sprintf("%09d", i), Time: at, Message: record.Message, Fields: map[string]string{}}
			for _, field := range record.Fields {
				l.Fields[field.Name] = field.Value
			}
			found = append(found, l)
		}
	}
	slices.SortFunc(found, func(a, b api.Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	return found, nil
}

func (f *fakeGateway) summary(lines int) *api.Summary {
	summary := &api.Summary{Status: api.Complete, Lines: int64(lines), Answered: []int{0, 1}}
	if f.alterSummary != nil {
		f.alterSummary(summary)
	}
	return summary
}

func (f *fakeGateway) search(reply *json.Encoder, r *http.Request) error {
	found, err := f.matches(r)
	if err != nil {
		return err
	}
	if newest, _ := strconv.Atoi(r.FormValue("newest")); newest > 0 {
		found = found[max(0, len(found)-newest):]
	}
	if f.alterLines != nil && len(found) > 2 {
		found = f.alterLines(found)
	}
	if r.FormValue("order") == "desc" {
		slices.Reverse(found)
	}
	for _, l := range found {
		if err := reply.Encode(l); err != nil {
			return err
		}
	}
	return reply.Encode(api.Trailer{Summary: f.summary(len(found))})
}

func (f *fakeGateway) count(reply *json.Encoder, r *http.Request) error {
	found, err := f.matches(r)
	if err != nil {
		return err
	}
	type key struct {
		start int64
		value string
	}
	step, _ := time.ParseDuration(r.FormValue("step"))
	counts := map[key]int64{}
	for _, l := range found {
		k := key{value: l.Fields[r.FormValue("by")]}
		if step > 0 {
			k.start = l.Time.UnixNano() / int64(step) * int64(step)
		}
		counts[k]++
	}
	count := api.Count{Total: int64(len(found)), Summary: *f.summary(0)}
	for k, n := range counts {
		count.Buckets = append(count.Buckets, api.Bucket{Time: time.Unix(0, k.start), Value: &k.value, Count: n})
	}
	if f.alterCount != nil && len(count.Buckets) > 1 {
		f.alterCount(&count)
	}
	return reply.Encode(count)
}

// fields lists only the first few names or values, so that cut lists are checked too.
func (f *fakeGateway) fields(reply *json.Encoder, r *http.Request) error {
	const most = 5
	found, err := f.matches(r)
	if err != nil {
		return err
	}
	fields := api.Fields{Summary: *f.summary(0)}
	names, counts := map[string]bool{}, map[string]int64{}
	for _, l := range found {
		for name := range l.Fields {
			names[name] = true
		}
		counts[l.Fields[r.FormValue("field")]]++
	}
	if r.FormValue("field") == "" {
		fields.Names, fields.Truncated = slices.Sorted(maps.Keys(names))[:min(most, len(names))], len(names) > most
	} else {
		for value, n := range counts {
			fields.Values, fields.Total = append(fields.Values, api.Value{Value: value, Count: n}), fields.Total+n
		}
		slices.SortFunc(fields.Values, func(a, b api.Value) int { return cmp.Compare(b.Count, a.Count) })
		if len(counts) > most {
			fields.Values, fields.Truncated, fields.UnlistedAtMost = fields.Values[:most], true, fields.Values[most].Count
		}
	}
	if f.alterFields != nil {
		f.alterFields(&fields)
	}
	return reply.Encode(fields)
}
