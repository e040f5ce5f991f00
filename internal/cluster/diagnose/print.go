package diagnose

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/display/term"
)

// rowsListed is the longest table that Print shows unless asked for all.
const rowsListed = 20

// Working reports whether every shard can be searched, and takes its own lines or has others to take them.
func Working(c *api.Cluster) bool {
	return slices.ContainsFunc(c.Shards, func(s api.ShardStatus) bool { return s.Available }) &&
		!slices.ContainsFunc(c.Shards, func(s api.ShardStatus) bool { return !s.Available && !s.Diverted })
}

// Settled reports whether any one member could now stop at no cost, and no shards are being added.
func Settled(c *api.Cluster) bool {
	return c.Healthy && !c.Growing && c.Controller != "" && !slices.ContainsFunc(c.Controls, func(m api.ControlStatus) bool { return !m.Up || !m.Voting })
}

// Print writes the status for a person. Long tables keep only what is wrong,
// unless all is set.
func Print(w io.Writer, c *api.Cluster, all bool) error {
	var text strings.Builder
	printSummary(&text, c)
	printConversion(&text, c)
	printArchive(&text, c)
	for _, p := range c.Problems {
		fmt.Fprintf(&text, "\n%s: %s\n", p.Severity, p.Message)
		if p.Action != "" {
			fmt.Fprintf(&text, "  %s\n", p.Action)
		}
	}
	printDatasets(&text, c)
	printTable(&text, "NODE\tSTATE\tZONE\tREPLICAS\tDISK\tADDRESS", c.Nodes, all, func(n api.NodeStatus) (string, bool) {
		state, disk := upOrDown(n.Up), "-"
		if n.State != "active" {
			state += ", " + n.State
		}
		if n.UnconvertedLines > 0 {
			state += fmt.Sprintf(", %d lines to convert", n.UnconvertedLines)
		}
		if n.DiskTotalBytes > 0 {
			disk = fmt.Sprintf("%d%% of %.1f GB", 100*n.DiskUsedBytes/n.DiskTotalBytes, float64(n.DiskTotalBytes)/1e9)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s", n.Name, state, n.Zone, n.Replicas, disk, n.Address), state == "up"
	})
	printTable(&text, "SHARD\tREPLICAS\tCAN LOSE\tNEXT COPY\tSTATE", c.Shards, all, func(s api.ShardStatus) (string, bool) {
		state := s.Detail
		if s.Healthy {
			state = "healthy"
			if s.Copying != "" {
				state += "; moving to " + s.Copying
			}
		} else if s.Diverted {
			state = "DIVERTED: " + state
		} else if !s.Available {
			state = "UNAVAILABLE: " + state
		}
		tolerated := "-"
		if s.Available && s.FailuresTolerated != nil {
			tolerated = fmt.Sprint(*s.FailuresTolerated)
		}
		replicas := strings.Join(s.Replicas, " ")
		if s.Arbiter != "" {
			replicas += " (arbiter " + s.Arbiter + ")"
		}
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s", s.Shard, replicas, tolerated, spellNextCopy(s.NextCopy), state), state == "healthy"
	})
	_, err := io.WriteString(w, term.SafeLines(text.String()))
	return err
}

func printConversion(w io.Writer, c *api.Cluster) {
	var lines uint64
	for _, n := range c.Nodes {
		lines += n.UnconvertedLines
	}
	if lines > 0 {
		fmt.Fprintf(w, "\nConverting to this release's format, newest first: %d lines are left, counting every copy.\n", lines)
		fmt.Fprintln(w, "  Searches that reach them are slow, and may be partial. A node pauses this work while its disk is nearly full.")
	}
}

func printSummary(w io.Writer, c *api.Cluster) {
	healthy := len(pick(c.Shards, func(api.ShardStatus) string { return "" }, func(s api.ShardStatus) bool { return s.Healthy }))
	up := len(pick(c.Nodes, func(api.NodeStatus) string { return "" }, func(n api.NodeStatus) bool { return n.Up }))
	verdict := "is healthy"
	switch {
	case c.ID == "":
		fmt.Fprintln(w, "The cluster is not running yet.")
		return
	case !Working(c):
		verdict = "has shards out of service"
	case !c.Healthy:
		verdict = "works, with replicas missing"
	}
	fmt.Fprintf(w, "Cluster %s %s: %d of %d shards healthy, %d of %d nodes up.\n", c.ID, verdict, healthy, len(c.Shards), up, len(c.Nodes))
	var controls, gateways []string
	for _, m := range c.Controls {
		state := upOrDown(m.Up)
		if m.Name == c.Controller {
			state = "controller"
		} else if m.Up && !m.Voting {
			state = "catching up"
		}
		controls = append(controls, fmt.Sprintf("%s (%s)", m.Name, state))
	}
	for _, g := range c.Gateways {
		state := upOrDown(g.Up)
		if g.Slow {
			state = "slow"
		}
		gateways = append(gateways, fmt.Sprintf("%s (%s)", g.Name, state))
	}
	if len(controls) == 0 {
		controls = []string{"out of reach"}
	}
	fmt.Fprintf(w, "Control:   %s\nGateways:  %s\n", strings.Join(controls, ", "), strings.Join(gateways, ", "))
	printRemotes(w, c)
	printTolerance(w, c)
	printNextCopies(w, c)
	printReleases(w, c)
	switch {
	case hasOtherDatasets(c):
		fmt.Fprintln(w, "Retention: by dataset, as below")
	case c.Retention == "":
		fmt.Fprintln(w, "Retention: off, so nothing is deleted")
	default:
		fmt.Fprintln(w, "Retention:", spellRetention(c.Retention))
	}
	printDeletions(w, c)
	printScrub(w, c)
	if c.OneMachine {
		fmt.Fprintln(w, "All replicas are on one machine.")
	}
}

// printScrub says how old the knowledge is that the replicas are sound.
func printScrub(w io.Writer, c *api.Cluster) {
	var scrubbed []time.Time
	pending := 0
	for _, n := range c.Nodes {
		if n.Up && n.ScrubbedAt.IsZero() {
			pending++
		} else if n.Up {
			scrubbed = append(scrubbed, n.ScrubbedAt)
		}
	}
	var parts []string
	if len(scrubbed) > 0 {
		parts = append(parts, "every file checked since "+slices.MinFunc(scrubbed, time.Time.Compare).UTC().Format(time.RFC3339))
	}
	if pending > 0 {
		parts = append(parts, fmt.Sprintf("not finished since the last start on %d of %d nodes", pending, len(c.Nodes)))
	}
	if len(parts) > 0 {
		fmt.Fprintln(w, "Scrub:    ", strings.Join(parts, ", but "))
	}
}

func upOrDown(up bool) string {
	if up {
		return "up"
	}
	return "down"
}

func printTable[T any](w io.Writer, header string, items []T, all bool, row func(T) (text string, well bool)) {
	var rows []string
	for _, item := range items {
		if text, well := row(item); all || len(items) <= rowsListed || !well && len(rows) < rowsListed {
			rows = append(rows, text)
		}
	}
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
	table.Flush()
	if left := len(items) - len(rows); left > 0 {
		fmt.Fprintf(w, "... and %d more, which --all lists\n", left)
	}
}
