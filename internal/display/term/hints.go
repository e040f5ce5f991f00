package term

import "github.com/shardlight/shardlight/api"

// Hints tells people and scripts alike that the question may not be the one they meant.
func (n *Notices) Hints(hints []api.Hint) {
	for _, hint := range hints {
		if hint.Query == "" {
			n.Warn("hint: %s", Safe(hint.Message))
		} else {
			n.Warn("hint: %s Did you mean:\n  %s", Safe(hint.Message), Safe(hint.Query))
		}
	}
}
