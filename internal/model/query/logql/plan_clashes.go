package logql

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// dropStored comes before a parser that names its labels. Ingest may have read a field of the same name from the
// line, by other rules, and that must neither push the parser's value aside nor stand in for it. A stream's labels stay.
func (b *builder) dropStored(change query.LineStage) {
	if b.Origins { // The parser does so itself, line by line.
		return
	}
	var drop query.DropLabels
	for _, label := range labelsMadeBy(change) {
		if label != "" && !slices.Contains(b.made, label) && !slices.Contains(b.Stream, label) && !readsStored(change, label) {
			drop.Listed = append(drop.Listed, query.ListedLabel{Label: label})
		}
		b.made = append(b.made, label)
	}
	if drop.Listed != nil {
		b.addChange(&drop, nil)
	}
}

func labelsMadeBy(change query.LineStage) (labels []string) {
	var picks []query.Pick
	switch s := change.(type) {
	case *query.JSONLabels:
		picks = s.Picks
	case *query.LogfmtLabels:
		picks = s.Picks
	case *query.RegexpLabels:
		return regexp.MustCompile(s.Leaf.Value).SubexpNames()
	case *query.PatternLabels:
		for _, capture := range s.Captures {
			labels = append(labels, capture.Label)
		}
	case *query.Format:
		for _, w := range s.Rewrites {
			labels = append(labels, w.Label)
		}
	}
	for _, pick := range picks {
		labels = append(labels, pick.Label)
	}
	return labels
}

// readsStored reports whether a stage that sets a label may need its stored value.
func readsStored(change query.LineStage, label string) bool {
	switch s := change.(type) {
	case *query.JSONLabels:
		return slices.ContainsFunc(s.Picks, func(pick query.Pick) bool {
			for keys := range pick.Path {
				if pick.StoredLabel(keys+1) == label {
					return true
				}
			}
			return false
		})
	case *query.Format:
		return true
	}
	return false
}

// clashesAmong returns the labels whose NAME_extracted a query names.
func clashesAmong(named []string) (labels []string) {
	for _, label := range sortedSet(named) {
		if name, ok := strings.CutSuffix(label, extractedSuffix); ok {
			labels = append(labels, name)
		}
	}
	return labels
}
