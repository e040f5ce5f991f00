package term

import (
	"fmt"
	"math"
	"strings"

	"github.com/shardlight/shardlight/api"
)

// pathBarWidth is the length of a bar for all of an answer's time.
const pathBarWidth = 30

// path shows what a traced answer waited for.
func (n *Notices) path(stats *api.Stats) {
	path := stats.Path
	if path == nil {
		return
	}
	var b strings.Builder
	fmt.Fprintf(&b, "critical path, %.2f ms (all nodes together used %.2f ms of CPU):", stats.ElapsedMS, path.NodeCPUMS)
	for _, part := range path.Parts {
		bar := int(math.Round(pathBarWidth * min(max(part.MS, 0)/max(stats.ElapsedMS, 0.001), 1)))
		b.WriteString(strings.TrimRight(fmt.Sprintf("\n  %-13s %9.2f  %s", part.Name, part.MS, strings.Repeat("#", bar)), " "))
	}
	for i, round := range path.Rounds {
		fmt.Fprintf(&b, "\n  round %d: %.2f ms, shard %d on %s", i+1, round.MS, round.Shard, round.Node)
		if round.Relay != "" {
			b.WriteString(" through " + round.Relay)
		}
		if round.Reason != "" {
			b.WriteString(", for " + round.Reason)
		}
		var longest api.PathPart
		for _, part := range round.Parts {
			if part.MS > longest.MS {
				longest = part
			}
		}
		fmt.Fprintf(&b, " (%s %.2f, CPU %.2f)", longest.Name, longest.MS, round.CPUMS)
	}
	n.print(dim, b.String())
}
