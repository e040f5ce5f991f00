package diagnose

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// printReleases says which version the members that are up run, and names them if they differ. It ends with the cluster version.
func printReleases(w io.Writer, c *api.Cluster) {
	running := map[string][]string{}
	add := func(name, release string, up bool) {
		if up && release != "" {
			running[release] = append(running[release], name)
		}
	}
	for _, m := range c.Controls {
		add(m.Name, m.Release, m.Up)
	}
	for _, m := range c.Gateways {
		add(m.Name, m.Release, m.Up)
	}
	for _, m := range c.Nodes {
		add(m.Name, m.Release, m.Up)
	}
	releases := slices.Sorted(maps.Keys(running))
	if len(releases) > 1 {
		for i, release := range releases {
			releases[i] += " on " + lower(Subject("member", running[release]))
		}
	}
	if len(releases) > 0 {
		fmt.Fprintln(w, "Version:  ", strings.Join(releases, "; "))
	}
	fmt.Fprintln(w, "Formats:   cluster version", c.ClusterVersion)
}

// spellRetention turns the API's 336h0m0s into 14d, as an operator would type it.
func spellRetention(text string) string {
	d, _ := time.ParseDuration(text) // Describe wrote it.
	return api.FormatDuration(d)
}
