package diagnose

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// printReleases says which version the members that are up run, and names them if they differ.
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
}

// zeroUnits matches the end of a duration such as 36h0m0s or 1h30m0s.
var zeroUnits = regexp.MustCompile(`([hm])(0m)?0s$`)

// spellRetention turns the API's 336h0m0s into 14d, as an operator would type it.
func spellRetention(text string) string {
	const day = 24 * time.Hour
	if d, err := time.ParseDuration(text); err == nil && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return zeroUnits.ReplaceAllString(text, "$1")
}
