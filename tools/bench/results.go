package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

// goal is what Shardlight aims for. The zero goal is none.
type goal struct {
	// ratio is a ceiling, and leastRatio a floor.
	ratio, leastRatio float64
	// versus is the system that those are about, by default the peer.
	versus      string
	most, least float64
}

type figure struct {
	target, name string
	value        float64
	goal         goal
}

// row is one figure, from every run of every system.
type row struct {
	Shape  gen.Shape            `json:"shape"`
	Target string               `json:"target"`
	Name   string               `json:"name"`
	Runs   map[string][]float64 `json:"runs"`
	goal   goal
}

type results []*row

func (all *results) add(shape gen.Shape, system string, figures []figure) {
	for _, f := range figures {
		i := slices.IndexFunc(*all, func(r *row) bool { return r.Shape == shape && r.Target == f.target && r.Name == f.name })
		if i < 0 {
			i, *all = len(*all), append(*all, &row{shape, f.target, f.name, map[string][]float64{}, f.goal})
		}
		(*all)[i].Runs[system] = append((*all)[i].Runs[system], f.value)
	}
}

// median is NaN for no values.
func median(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

func number(x float64) string {
	switch {
	case math.IsNaN(x):
		return "-"
	case x >= 100:
		return strconv.FormatFloat(x, 'f', 0, 64)
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}

// cell shows the median, and the range if there were several runs.
func cell(runs []float64) string {
	if len(runs) < 2 {
		return number(median(runs))
	}
	return fmt.Sprintf("%s (%s to %s)", number(median(runs)), number(slices.Min(runs)), number(slices.Max(runs)))
}

func (r *row) ratioTo(system string) float64 { return median(r.Runs[ours]) / median(r.Runs[system]) }

func (r *row) verdict() string {
	got, want, sign, unit := r.ratioTo(cmp.Or(r.goal.versus, peer)), r.goal.ratio+r.goal.leastRatio, "<=", "x"
	if r.goal.versus != "" {
		unit += " " + r.goal.versus
	}
	if limit := r.goal.most + r.goal.least; limit > 0 {
		got, want, unit = median(r.Runs[ours]), limit, ""
	}
	met := got <= want
	if r.goal.leastRatio > 0 || r.goal.least > 0 {
		met, sign = got >= want, ">="
	}
	text := fmt.Sprintf("%s %g%s", sign, want, unit)
	switch {
	case want == 0:
		return ""
	case math.IsNaN(got):
		return text
	case met:
		return text + " met"
	}
	return text + " MISSED"
}

func (all results) print(out io.Writer, shape gen.Shape, systems []system) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n", shape, "\t\t")
	for _, s := range systems {
		fmt.Fprint(table, s.name, "\t")
		if s.name != ours {
			fmt.Fprint(table, "ratio\t")
		}
	}
	fmt.Fprintln(table, "goal")
	for _, r := range all {
		if r.Shape != shape {
			continue
		}
		fmt.Fprint(table, r.Target, "\t", r.Name, "\t")
		for _, s := range systems {
			fmt.Fprint(table, cell(r.Runs[s.name]), "\t")
			if s.name != ours {
				fmt.Fprint(table, number(r.ratioTo(s.name)), "\t")
			}
		}
		fmt.Fprintln(table, r.verdict())
	}
	table.Flush()
}

func (all results) save(path string) error {
	text, err := json.MarshalIndent(all, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
