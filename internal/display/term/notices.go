package term

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
)

// Notices writes what belongs on standard error: verdicts, warnings, progress.
// It is safe for concurrent use.
type Notices struct {
	screen Screen

	mu       sync.Mutex
	progress bool // the cursor is at the end of a line of progress
}

// NewNotices returns Notices that write to screen.
func NewNotices(screen Screen) *Notices { return &Notices{screen: screen} }

// Warn writes a line for people and scripts alike.
func (n *Notices) Warn(format string, args ...any) {
	n.print(yellow, "shardlight: "+fmt.Sprintf(format, args...))
}

// Tell writes a line if a person is reading.
func (n *Notices) Tell(format string, args ...any) {
	if n.screen.Terminal {
		n.print(dim, fmt.Sprintf(format, args...))
	}
}

func (n *Notices) print(st style, text string) {
	n.ClearProgress()
	fmt.Fprintln(n.screen, n.screen.paint(st, SafeLines(text)))
}

// Progress redraws one line about a long export, if a person is reading.
func (n *Notices) Progress(lines, bytes int64, elapsed time.Duration) {
	if !n.screen.Terminal {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.progress = true
	fmt.Fprintf(n.screen, "\r\x1b[K%s, %s MB in %v (%s lines/s)", counted(lines, "line"), grouped(bytes/1e6),
		elapsed.Round(time.Second), grouped(int64(float64(lines)/elapsed.Seconds())))
}

// ClearProgress removes the line of progress.
func (n *Notices) ClearProgress() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.progress {
		n.progress = false
		fmt.Fprint(n.screen, "\r\x1b[K")
	}
}

// Verdict says whether an answer of so many lines is whole. Only a person is
// told that it is.
func (n *Notices) Verdict(s *api.Summary, lines int64) { n.VerdictOn(s, lines, "line") }

// VerdictOn is Verdict for an answer of other things than lines.
func (n *Notices) VerdictOn(s *api.Summary, things int64, noun string) {
	shards := s.Shards()
	heard := shards
	for _, m := range s.Missing {
		if !m.Doubt {
			heard--
		}
	}
	detail := fmt.Sprintf("%d of %d shards, %s, %.0f ms", heard, shards, counted(things, noun), s.Stats.ElapsedMS)
	if len(s.Clusters) > 0 {
		detail += " (" + Safe(s.ClusterVerdicts()) + ")"
	}
	switch s.Status {
	case api.Complete:
		if n.screen.Terminal {
			n.print(green, "complete, "+detail)
		}
	case api.Busy:
		n.Warn("busy: the cluster has no room for this request; try again in a moment")
	default:
		heading := "Missing"
		if heard == shards {
			heading = "May lack lines, and `shardlight status` says what to do"
		}
		n.Warn("PARTIAL answer, %s. %s:%s", detail, heading, DescribeMissing(s.Missing))
	}
	n.path(&s.Stats)
}

// DescribeMissing lists shards by cluster and reason, each on a new, indented line.
func DescribeMissing(missing []api.Missing) string {
	type group struct{ cluster, reason string }
	var groups []group
	shards := map[group][]int{}
	for _, m := range missing {
		g := group{m.Cluster, m.Reason}
		if shards[g] == nil {
			groups = append(groups, g)
		}
		shards[g] = append(shards[g], m.Shard)
	}
	var b strings.Builder
	for _, g := range groups {
		b.WriteString("\n  " + shardRanges(shards[g]))
		if g.cluster != "" {
			b.WriteString(" of " + Safe(g.cluster))
		}
		b.WriteString(": " + Safe(g.reason))
	}
	return b.String()
}

// shardRanges spells "shard 2" or "shards 0-3, 7".
func shardRanges(shards []int) string {
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	slices.Sort(shards)
	var runs []string
	for len(shards) > 0 {
		n := 1
		for n < len(shards) && shards[n] == shards[0]+n {
			n++
		}
		run := fmt.Sprint(shards[0])
		if n > 1 {
			run += fmt.Sprint("-", shards[n-1])
		}
		runs, shards = append(runs, run), shards[n:]
	}
	return "shards " + strings.Join(runs, ", ")
}

// PointAt shows the part of a query around a byte offset, with a caret below it.
func PointAt(query string, offset int) string {
	const reach = 40
	offset = min(offset, len(query))
	before, after := []rune(Safe(query[:offset])), []rune(Safe(query[offset:]))
	before, after = before[max(len(before)-reach, 0):], after[:min(len(after), reach)]
	return fmt.Sprintf("  %s%s\n  %*s^", string(before), string(after), len(before), "")
}
