package text

import (
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// labelPattern is a regular expression that remembers its last verdicts. A log has the same
// few labels on every line, and matching one takes longer than reading the rest. It is safe for concurrent use.
type labelPattern struct {
	expression *regexp.Regexp
	verdicts   [256]atomic.Pointer[labelVerdict]
}

type labelVerdict struct {
	label   string
	matches bool
}

func newLabelPattern(expression string) *labelPattern {
	return &labelPattern{expression: regexp.MustCompile(expression)}
}

func (p *labelPattern) MatchString(label string) bool {
	const maxRememberedBytes = 64
	if len(label) > maxRememberedBytes {
		return p.expression.MatchString(label)
	}
	slot := &p.verdicts[xxh3.HashString(label)%uint64(len(p.verdicts))]
	v := slot.Load()
	if v == nil || v.label != label {
		v = &labelVerdict{strings.Clone(label), p.expression.MatchString(label)}
		slot.Store(v)
	}
	return v.matches
}
