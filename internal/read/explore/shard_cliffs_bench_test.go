package explore_test

import (
	"cmp"
	"flag"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var (
	cliffForms = flag.String("cliff-forms", "", "ask only the forms of query whose names have this expression")
	cliffQuery = flag.String("cliff-query", "", "ask only this query")
)

// BenchmarkCliffs looks for ordinary queries that leave the quick paths. Each iteration asks the main job with one new query of
// each form, made from a random line. It logs the forms from the costliest down, each with its worst query, and how many lines those matched.
// The same seed gives the same queries, so two builds must log the same numbers of lines. It takes the flags of BenchmarkShard.
//
//	GOMAXPROCS=2 go test ./internal/read/explore -run '^$' -bench Cliffs/mixed -benchtime 20x -v -shard-dir /tmp/shard
func BenchmarkCliffs(b *testing.B) {
	gosched.PreferHugePages(600 << 20)
	go gosched.TouchAhead(b.Context())
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) { benchmarkCliffs(b, shape) })
	}
}

// formCosts is what the queries of one form took.
type formCosts struct {
	queryForm
	source *querySource
	spent  []time.Duration
	total  time.Duration
	lines  uint64
	worst  string
}

func (f *formCosts) mean() time.Duration { return f.total / time.Duration(max(len(f.spent), 1)) }

func benchmarkCliffs(b *testing.B, shape gen.Shape) {
	s := openShard(b, shape)
	s.teachValues(b)
	for _, job := range s.drawJobs(^*shardSeed, *shardWarm) {
		s.run(b, job)
	}
	var forms []*formCosts
	sample, wanted := s.sampleLines(), regexp.MustCompile(*cliffForms)
	for _, form := range queryForms {
		if wanted.MatchString(form.name) {
			forms = append(forms, &formCosts{queryForm: form, source: newQuerySource(sample, form.name)})
		}
	}
	if *cliffQuery != "" {
		forms = []*formCosts{{queryForm: queryForm{"given", func(*querySource) string { return *cliffQuery }}, source: newQuerySource(sample, "")}}
	}
	defer profile(b, shape)()
	for b.Loop() {
		for _, form := range forms {
			if text := form.source.draw(form.queryForm); text != "" {
				s.measure(b, form, text)
			}
		}
	}
	forms = slices.DeleteFunc(forms, func(f *formCosts) bool { return len(f.spent) == 0 })
	slices.SortFunc(forms, func(x, y *formCosts) int { return cmp.Compare(y.mean(), x.mean()) })
	var all []time.Duration
	var total time.Duration
	for _, f := range forms {
		slices.Sort(f.spent)
		b.Logf("%-22s mean %7.1f median %7.1f most %7.1f ms, %9d lines: %.90s", f.name, ms(f.mean()), ms(f.spent[len(f.spent)/2]), ms(slices.Max(f.spent)), f.lines, f.worst)
		all, total = append(all, f.spent...), total+f.total
	}
	if len(all) == 0 {
		b.Skip("these lines give no query of those forms")
	}
	slices.Sort(all)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ms(total)/float64(len(all)), "CPU-ms")
	b.ReportMetric(ms(all[len(all)/2]), "p50-CPU-ms")
	b.ReportMetric(ms(all[len(all)*99/100]), "p99-CPU-ms")
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func (s *benchShard) measure(b *testing.B, form *formCosts, text string) {
	job, lines, before := newShardJob(text, shardEnd), uint64(0), cpuTime()
	s.runAndShow(b, job, func(_ msg.Request, reply msg.Reply) {
		if counts, ok := reply.(*msg.Counts); ok {
			lines = counts.Total
		}
	})
	spent := cpuTime() - before
	if spent > *shardSlow {
		b.Logf("%v: %s, %d lines: %.200s", spent, form.name, lines, text)
	}
	if len(form.spent) == 0 || spent > slices.Max(form.spent) {
		form.worst = text
	}
	form.spent, form.total, form.lines = append(form.spent, spent), form.total+spent, form.lines+lines
}
