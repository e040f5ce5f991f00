package diagnose

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (d *description) tokenProblems() {
	tokens := slices.SortedFunc(slices.Values(d.ExpiringTokens), func(a, b msg.ExpiringToken) int {
		return cmp.Or(cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.ID, b.ID))
	})
	var names []string
	for _, t := range slices.Compact(tokens) {
		names = append(names, fmt.Sprintf("%s [ID %s, until %s]", t.Name, t.ID, time.Unix(t.Expires, 0).UTC().Format(time.RFC3339)))
	}
	d.report(Warning, "token", names, "is in use, and expires within a week or has expired.", "are in use, and expire within a week or have expired.",
		"Give its users a new one, from `shardlight token create`. The warning ends when the old one is revoked by its ID, or has gone unused for a day.")
}
