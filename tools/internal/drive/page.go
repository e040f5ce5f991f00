package drive

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// This file is what the web page sends for one search. Keep it in step with web/assets/search.

const (
	newestLines      = 500
	histogramBuckets = 60
	topValues        = 50
)

// The places of a job's answers.
const (
	linesAnswer = iota
	histogramAnswer
	// firstFieldsAnswer is the list of names. The lists of values follow it.
	firstFieldsAnswer
)

// openFields are those whose values the page shows until it is told otherwise.
var openFields = []string{"service", "host"}

// pageQuestions returns a job's questions about one filter and range, in answers that are yet to be filled in.
func (t Traffic) pageQuestions(about oracle.Question) []oracle.Answer {
	lines, histogram := about, about
	lines.Newest, lines.Descending = cmp.Or(t.Newest, newestLines), true
	histogram.Count, histogram.By = true, "level"
	histogram.Step = histogramStep(time.Duration(about.To - about.From))
	answers := []oracle.Answer{{Question: lines}, {Question: histogram}}
	if !t.Fields {
		return answers
	}
	names := about
	names.Names, names.Filter = true, nil
	answers = append(answers, oracle.Answer{Question: names})
	for _, field := range openFields {
		values := about
		values.Count, values.By, values.Top = true, field, topValues
		answers = append(answers, oracle.Answer{Question: values})
	}
	return answers
}

func histogramStep(window time.Duration) time.Duration {
	return max(time.Second, (window / histogramBuckets).Round(time.Second))
}

// jobAsker is a Store with a better way to answer a whole job than the page's requests.
type jobAsker interface {
	askJob(ctx context.Context, j *Job)
}

// Run asks the job's questions, and fills in the answers. They go in one request if the
// store can take that. If not, the lines and the histogram are asked for together, and
// the fields follow the lines, one request at a time.
func (j *Job) Run(ctx context.Context, store Store) {
	ctx = context.WithValue(ctx, jobGateway{}, new(gatewayChoice))
	if asker, ok := store.(jobAsker); ok && len(j.Answers) > histogramAnswer {
		asker.askJob(ctx, j)
		return
	}
	if gateways, ok := store.(*HTTPStore); ok && len(j.Answers) > histogramAnswer && gateways.askOverview(ctx, j) {
		return
	}
	ask := func(i int) { j.Answers[i] = store.Ask(ctx, j.Answers[i].Question, 0) }
	var wg sync.WaitGroup
	if len(j.Answers) > histogramAnswer {
		wg.Go(func() { ask(histogramAnswer) })
	}
	ask(linesAnswer)
	for i := firstFieldsAnswer; i < len(j.Answers); i++ {
		ask(i)
	}
	wg.Wait()
}

// WithoutFields returns the part of the job that is the lines and their histogram.
func (j *Job) WithoutFields() *Job {
	part := *j
	part.Answers = j.Answers[:min(len(j.Answers), firstFieldsAnswer)]
	return &part
}
