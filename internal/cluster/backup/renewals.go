package backup

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// maxSteps bounds the imports that one backup makes.
const maxSteps = 4

// renewal says that a batch which arrived at From in the backup has expired, and has the arrival At in the cluster.
// That is the time of an earlier restore, if its copy is still there.
type renewal struct {
	From int64 `json:"from"`
	At   int64 `json:"at"`
}

// renewals rise in both times. Each At is the latest of any batch before the next From.
type renewals []renewal

func (r renewals) with(more ...renewal) (steps renewals) {
	all := slices.SortedFunc(slices.Values(slices.Concat(r, more)), func(a, b renewal) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.At, a.At)) })
	for _, each := range all {
		last := len(steps) - 1
		if last >= 0 && (each.At < steps[last].At+int64(time.Second) || len(steps) == maxSteps) {
			steps[last].At = max(steps[last].At, each.At)
		} else {
			steps = append(steps, each)
		}
	}
	return steps
}

// divide returns a span's parts, each with the time by which its batches had arrived anew, or 0 if none has.
func (r renewals) divide(s shardmap.Arrivals) []shardmap.Import {
	if len(r) == 0 {
		return []shardmap.Import{{Arrivals: s}}
	}
	parts := make([]shardmap.Import, len(r))
	for i, step := range r {
		parts[i] = shardmap.Import{Arrivals: s, Renewed: step.At}
		if i > 0 {
			parts[i].From, parts[i-1].Until = max(s.From, step.From), min(s.Until, step.From)
		}
	}
	return parts
}
