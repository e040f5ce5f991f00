// Package nearest finds the name that a mistyped one was meant to be.
package nearest

import (
	"strings"

	"github.com/agnivade/levenshtein"
)

var nameSeparators = strings.NewReplacer(".", "", "_", "", "-", "", " ", "")

// Name returns the name that differs least, or "" if none is near. Letter case
// and separators cost nothing, and a prefix such as "http." counts as one slip.
func Name(typed string, names []string) (nearest string) {
	lower := strings.ToLower(typed)
	bare := nameSeparators.Replace(lower)
	least := min((len(bare)+2)/5, 2) + 1 // one slip is allowed from 3 bytes, and two from 8
	for _, name := range names {
		other := strings.ToLower(name)
		otherBare, slips := nameSeparators.Replace(other), least
		switch {
		case name == typed:
		case strings.HasSuffix(other, "."+lower) || strings.HasSuffix(lower, "."+other):
			slips = 1
		case isSwap(bare, otherBare):
			slips = 1
		case max(len(bare)-len(otherBare), len(otherBare)-len(bare)) < least:
			slips = levenshtein.ComputeDistance(bare, otherBare)
		}
		if slips < least {
			nearest, least = name, slips
		}
	}
	return nearest
}

// isSwap reports whether two names differ only in the order of two neighbouring bytes.
func isSwap(a, b string) bool {
	if len(a) != len(b) {
		return false
	}
	for i := 0; i+1 < len(a); i++ {
		if a[i] != b[i] {
			return a[i] == b[i+1] && a[i+1] == b[i] && a[i+2:] == b[i+2:]
		}
	}
	return false
}
