package explore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// overview is one request to /api/v1/overview.
type overview struct {
	*search.Overview
	call   *search.Call
	step   time.Duration
	names  int
	fields []string
	values int
}

// record awaits the answer to one of an overview's questions.
type record func() (api.Trailer, error)

// serveOverview serves /api/v1/overview.
func serveOverview(c *search.Call, known *knownNames) error {
	o, err := parseOverview(c)
	if err != nil {
		return err
	}
	limits := sum.BriefLimits(o.values)
	if err := o.Admit(c, (1+len(o.fields))*limits.FirstBytes); err != nil {
		return err
	}
	var records []record
	if o.step > 0 {
		records = append(records, o.askHistogram())
	}
	if o.names > 0 {
		records = append(records, o.askNames(known))
	}
	for _, field := range o.fields {
		records = append(records, o.askValues(field, limits))
	}
	return o.Run(func() error {
		for i, await := range records {
			o.Last = i == len(records)-1
			answer, err := await()
			if err != nil {
				return err
			}
			if err := o.Write(answer); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseOverview(c *search.Call) (*overview, error) {
	lines, linesErr := c.ParseOverview()
	step, stepErr := c.Duration("step", 0, math.MaxInt64)
	names, namesErr := number(c, "names", 0, 0, api.MaxOverviewNames)
	values, valuesErr := number(c, "values", api.DefaultOverviewValues, 1, api.MaxOverviewValues)
	if err := cmp.Or(linesErr, stepErr, namesErr, valuesErr); err != nil {
		return nil, err
	}
	fields := c.Form["field"]
	switch {
	case step > 0 && uint64(c.To-c.From)/uint64(step) > api.MaxOverviewSteps:
		return nil, fmt.Errorf("the range has more than %d steps: use a longer step, or a count", api.MaxOverviewSteps)
	case len(fields) > api.MaxOverviewFields:
		return nil, fmt.Errorf("field may be given at most %d times", api.MaxOverviewFields)
	case slices.Contains(fields, ""):
		return nil, errors.New("field must not be empty")
	case slices.Contains(fields, "time") || c.Form.Get("by") == "time":
		return nil, errors.New("time is not a field")
	case step == 0 && c.Form.Get("by") != "":
		return nil, errors.New("by splits the histogram, so it needs a step")
	}
	return &overview{Overview: lines, call: c, step: step, names: names, fields: fields, values: values}, nil
}

func (o *overview) askHistogram() record {
	c := o.call
	request := msg.Count{Plan: o.Plan, From: c.From, To: c.To, Step: int64(o.step), By: c.Form.Get("by")}
	await := o.Count(request, sum.FullLimits(api.MaxOverviewSeries))
	return func() (api.Trailer, error) {
		count, err := await()
		if err != nil {
			return api.Trailer{}, err
		}
		histogram := count.Head()
		histogram.Buckets = slices.AppendSeq(histogram.Buckets, count.Buckets())
		histogram.Summary = o.Summary(count.Missing)
		return api.Trailer{Histogram: histogram}, nil
	}
}

func (o *overview) askNames(known *knownNames) record {
	c := o.call
	asker := newNameAsker(c, known, msg.ListFields{From: c.From, To: c.To, Limit: o.names})
	part := o.AskAll(asker)
	return func() (api.Trailer, error) {
		if err := o.Await(part); err != nil {
			return api.Trailer{}, err
		}
		names, truncated := asker.names.List()
		return api.Trailer{Fields: &api.Fields{Names: names, Truncated: truncated, Summary: o.Summary(asker.missing)}}, nil
	}
}

func (o *overview) askValues(field string, limits sum.Limits) record {
	c := o.call
	await := o.Count(msg.Count{Plan: o.Plan, From: c.From, To: c.To, By: field}, limits)
	return func() (api.Trailer, error) {
		count, err := await()
		if err != nil {
			return api.Trailer{}, err
		}
		fields := valuesHead(count)
		fields.Field = field
		fields.Values = slices.AppendSeq(fields.Values, valuesOf(count))
		fields.Summary = o.Summary(count.Missing)
		return api.Trailer{Fields: fields}, nil
	}
}
