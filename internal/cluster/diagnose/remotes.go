package diagnose

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// WithRemotes adds to a status the remotes that a caller may read, and their problems. Only an administrator is told their URLs.
func WithRemotes(c api.Cluster, remotes []api.RemoteStatus, access settings.Access) api.Cluster {
	if len(remotes) == 0 {
		return c
	}
	c.Problems = slices.Clone(c.Problems) // Other requests may share it.
	for _, r := range remotes {
		if !access.MayAsk(r.Name) {
			continue
		}
		if !access.All {
			r.Gateways = nil
		}
		c.Remotes = append(c.Remotes, r)
		if !r.Reachable {
			c.Problems = append(c.Problems, api.Problem{
				Severity: "warning", Message: fmt.Sprintf("This gateway cannot search the cluster %s: %s.", r.Name, r.Error),
			})
			continue
		}
		for _, g := range r.Gateways {
			if g.Error != "" {
				c.Problems = append(c.Problems, api.Problem{
					Severity: "notice", Message: fmt.Sprintf("This gateway searches the cluster %s without %s: %s.", r.Name, g.URL, g.Error),
				})
			}
		}
	}
	slices.SortStableFunc(c.Problems, func(a, b api.Problem) int { return cmp.Compare(urgency(a), urgency(b)) })
	return c
}

func urgency(p api.Problem) int {
	return slices.Index([]string{"critical", "warning", "notice"}, p.Severity)
}

func printRemotes(w io.Writer, c *api.Cluster) {
	var remotes []string
	for _, r := range c.Remotes {
		state := "UNREACHABLE"
		if r.Reachable {
			state = fmt.Sprintf("reachable, %d shards, %.0f ms away", r.Shards, r.RoundTripMS)
		}
		remotes = append(remotes, fmt.Sprintf("%s (%s)", r.Name, state))
	}
	if len(remotes) > 0 {
		fmt.Fprintf(w, "Remotes:   %s. This cluster is %s\n", strings.Join(remotes, ", "), c.Name)
	}
}
