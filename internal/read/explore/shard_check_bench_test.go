package explore_test

import (
	"encoding/binary"
	"encoding/gob"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var shardCheck = flag.Bool("shard-check", true, "compare a job of each kind with a plain count of the generated lines")

// plainFields are those that are counted plainly. Of any other, only the total is checked.
var plainFields = []string{"level", "service", "host"}

// plainAnswer is what a look at every line gives for a query.
type plainAnswer struct {
	Counts map[plainCell]uint64
	// Newest has the times of the newest matches, from the last.
	Newest []int64
}

type plainCell struct {
	Field, Value string
	Present      bool
	Step         int64
}

// checkPlainly asks a job of each kind and some broad ones, twice each, since the node remembers what it has found.
func (s *benchShard) checkPlainly(b *testing.B) {
	if !*shardCheck {
		return
	}
	texts, queries := []string{"*", "level:error", "level:info"}, s.lines.Queries(0)
	for _, kind := range gen.QueryKinds() {
		texts = append(texts, queries.OfKind(kind, shardEnd.Add(-jobRange), shardEnd).Filter.String())
	}
	answers := s.plainAnswers(b, slices.Compact(slices.Sorted(slices.Values(texts))))
	for _, text := range slices.Repeat(texts, 2) {
		job := newShardJob(text, shardEnd)
		job.spelled = true
		s.runAndShow(b, job, func(request msg.Request, reply msg.Reply) {
			switch reply := reply.(type) {
			case *msg.Counts:
				if count := request.(*msg.Count); slices.Contains(plainFields, count.By) {
					answers[text].checkCounts(b, text, count, reply)
				}
			case *msg.Lines:
				answers[text].checkLines(b, text, reply)
			}
		})
		// A scan by itself holds back no line.
		parts := s.firstRound(job)
		s.lastID++
		answers[text].checkLines(b, text, s.round(b, s.lastID, parts[len(parts)-1])[0].(*msg.Lines))
	}
}

// checkCounts requires each listed count to be exact, and each other to be unwanted or within the reply's bound.
func (a *plainAnswer) checkCounts(b *testing.B, text string, request *msg.Count, reply *msg.Counts) {
	got := map[plainCell]uint64{}
	must(b, reply.Table.Rows(new([]msg.Cell), func(value []byte, present bool, cells []msg.Cell) {
		for _, c := range cells {
			got[plainCell{request.By, string(value), present, c.Step}] += c.Count
		}
	}))
	var total uint64
	for cell, want := range a.Counts {
		if cell.Field != request.By {
			continue
		}
		total += want
		mayLack := cell.Present && (want <= reply.MaxUndercount || request.Only != nil && !slices.Contains(request.Only, cell.Value))
		if got[cell] != want && (got[cell] != 0 || !mayLack) {
			b.Fatalf("%s: %+v has %d lines, want %d", text, cell, got[cell], want)
		}
		delete(got, cell)
	}
	if len(got) > 0 || total != reply.Total {
		b.Fatalf("%s by %s: %d lines, want %d; %d cells too many", text, request.By, reply.Total, total, len(got))
	}
}

func (a *plainAnswer) checkLines(b *testing.B, text string, reply *msg.Lines) {
	var times []int64
	for data := reply.Data; len(data) > 0; data = data[line.KeySize+4+int(binary.BigEndian.Uint32(data[line.KeySize:])):] {
		times = append(times, line.KeyFromBytes(data).Time)
	}
	if len(times) > len(a.Newest) || !slices.Equal(times, a.Newest[:len(times)]) || len(times) < len(a.Newest) && (reply.Done || len(times) == 0 && !reply.HeldBack) {
		b.Fatalf("%s: the lines' times are %v, want the first of %v", text, times, a.Newest)
	}
}

// plainAnswers counts, unless an earlier run has saved the answers.
func (s *benchShard) plainAnswers(b *testing.B, texts []string) (answers map[string]*plainAnswer) {
	path := filepath.Join(s.dir, "answers.gob")
	if saved, err := os.ReadFile(path); err == nil {
		must(b, gob.NewDecoder(strings.NewReader(string(saved))).Decode(&answers))
	}
	if !slices.ContainsFunc(texts, func(text string) bool { return answers[text] == nil }) {
		return answers
	}
	answers = map[string]*plainAnswer{}
	var mu sync.Mutex
	var counting sync.WaitGroup
	parts := runtime.GOMAXPROCS(0)
	length := shardHistory / time.Duration(parts)
	for part := range parts {
		counting.Go(func() {
			to := shardEnd.Add(-time.Duration(part) * length)
			from := to.Add(-length)
			if part == parts-1 {
				from = shardEnd.Add(-shardHistory)
			}
			own := s.countPlainly(texts, from, to)
			mu.Lock()
			defer mu.Unlock()
			for i, text := range texts {
				own[i].add(answers[text])
				answers[text] = &own[i]
			}
		})
	}
	counting.Wait()
	var saved strings.Builder
	must(b, gob.NewEncoder(&saved).Encode(answers))
	must(b, os.WriteFile(path, []byte(saved.String()), 0o600))
	return answers
}

// countPlainly matches each line of the batches that were sent in some of the history.
func (s *benchShard) countPlainly(texts []string, from, to time.Time) []plainAnswer {
	answers, queries := make([]plainAnswer, len(texts)), make([]*syntax.Query, len(texts))
	for i, text := range texts {
		answers[i].Counts, queries[i] = map[plainCell]uint64{}, syntax.MustParse(text)
	}
	first, end := shardEnd.Add(-jobRange).UnixNano(), shardEnd.UnixNano()
	for batch := range s.generated(from, to) {
		for k := range batch.Records {
			r := &batch.Records[k]
			for i, q := range queries {
				if first <= r.Time && r.Time < end && q.Match(r) {
					answers[i].count(r)
				}
			}
		}
	}
	return answers
}

func (a *plainAnswer) count(r *line.Record) {
	a.Newest = append(a.Newest, r.Time)
	for _, field := range plainFields {
		cell := plainCell{Field: field}
		if i := slices.IndexFunc(r.Fields, func(f line.Field) bool { return f.Name == field }); i >= 0 {
			cell.Value, cell.Present = strings.Clone(r.Fields[i].Value), true
		}
		if field == "level" {
			cell.Value, cell.Step = strings.ToLower(cell.Value), r.Time/int64(jobRange/jobSteps)
		}
		a.Counts[cell]++
	}
}

// add joins another part of the history, which may be nil.
func (a *plainAnswer) add(other *plainAnswer) {
	if other != nil {
		a.Newest = append(a.Newest, other.Newest...)
		for cell, lines := range other.Counts {
			a.Counts[cell] += lines
		}
	}
	slices.Sort(a.Newest)
	slices.Reverse(a.Newest)
	a.Newest = a.Newest[:min(len(a.Newest), jobLines+1)]
}
