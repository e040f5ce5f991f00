package parse

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
)

const (
	// maxRegroupedLines bounds how far apart the cuts of one line may lie in one call's input.
	// It is more than one read of a file holds, and OpenCutsLast closes the gap between reads.
	maxRegroupedLines = 16 << 10
	// maxPipedLines is that bound where the lines in between have to wait. At 16 KB each, it is twice the cuts of the longest line.
	maxPipedLines = 1024
	// maxOpenBytes bounds the unfinished lines that others may overtake, since the caller has to save them.
	maxOpenBytes = 1 << 20
)

// regrouping is what one call knows about the stretches of its input in which
// the cuts of a container's two streams, or the lines of several containers' events, alternate.
// It reads a copy in which the parts of each stand together. An offset inside such a stretch means
// nothing in the file, so the call takes the whole stretch or none of it.
type regrouping struct {
	copied    []byte
	stretches []stretch // in order
	// lastStop is the last offset at which the call can stop.
	lastStop int
}

type stretch struct{ start, end int }

func (r *regrouping) insideRegrouped(offset int) bool {
	if len(r.stretches) == 0 {
		return false
	}
	_, inside := slices.BinarySearchFunc(r.stretches, offset, func(s stretch, offset int) int {
		if offset >= s.end {
			return -1
		}
		if offset <= s.start {
			return 1
		}
		return 0
	})
	return inside
}

// cut is one line of the file. Cuts of one line share a group.
type cut struct {
	stretch
	group int
}

// regroup brings together the cuts of the line at start, and of any line that
// begins among them. It returns false if the rest is still to come.
func (p *Parser) regroup(start int) bool {
	if len(p.stretches) > 0 && start < p.stretches[len(p.stretches)-1].end {
		return true
	}
	limit := maxRegroupedLines
	if p.in.Piped {
		limit = maxPipedLines
	}
	var cuts []cut
	open := map[string]int{} // the group that each stream has left unfinished
	for at := start; len(cuts) == 0 || len(open) > 0 && len(cuts) < limit; {
		raw, end, ok := p.physical(at)
		if !ok && p.mayWait(start) {
			return false
		}
		if !ok || end-start > MaxLineBytes && len(cuts) > 0 {
			break
		}
		_, wrapping := p.open(raw)
		group, continues := open[wrapping.stream]
		if !continues {
			group = len(cuts)
		}
		delete(open, wrapping.stream)
		if wrapping.partial {
			open[wrapping.stream] = group
		}
		cuts = append(cuts, cut{stretch{at, end}, group})
		at = end
	}
	p.rewrite(cuts)
	return true
}

// rewrite sorts consecutive cuts by their group, in the copy of the input.
func (p *Parser) rewrite(cuts []cut) {
	byGroup := func(a, b cut) int { return cmp.Compare(a.group, b.group) }
	if slices.IsSortedFunc(cuts, byGroup) {
		return
	}
	start := cuts[0].start
	slices.SortStableFunc(cuts, byGroup)
	var sorted []byte
	for _, c := range cuts {
		sorted = append(sorted, p.in.Data[c.start:c.end]...)
		last := sorted[len(sorted)-1]
		if last == '\n' || last == '\r' {
			sorted = sorted[:len(sorted)-1]
		}
		sorted = append(sorted, '\n')
	}
	if p.copied == nil {
		// The spare byte is for the newline that a file's last line may lack.
		p.copied = append(make([]byte, 0, len(p.in.Data)+1), p.in.Data...)
	}
	end := start + len(sorted)
	p.copied = p.copied[:max(end, len(p.copied))]
	copy(p.copied[start:], sorted)
	p.in.Data = scan.String(p.copied)
	for n := len(p.stretches); n > 0 && p.stretches[n-1].end > start; n-- { // They overlap, and become one.
		start, end, p.stretches = min(start, p.stretches[n-1].start), max(end, p.stretches[n-1].end), p.stretches[:n-1]
	}
	p.stretches = append(p.stretches, stretch{start, end})
}

// OpenCutsLast returns a container's whole records with the cuts of its unfinished lines moved behind
// the others, which then need not wait for them. It reports whether that has changed their order.
func (p *Parser) OpenCutsLast(records string) (_ []byte, moved bool) {
	lines := slices.Collect(strings.Lines(records))
	isOpen, ended := make([]bool, len(lines)), map[string]bool{}
	for i, line := range slices.Backward(lines) {
		_, wrapping := p.open(withoutPadding(strings.TrimSuffix(line, "\n")))
		ended[wrapping.stream] = ended[wrapping.stream] || !wrapping.partial
		isOpen[i] = !ended[wrapping.stream]
	}
	var ready, open []byte
	for i, line := range lines {
		if isOpen[i] {
			open = append(open, line...)
		} else {
			ready, moved = append(ready, line...), moved || len(open) > 0
		}
	}
	return append(ready, open...), moved && len(open) <= maxOpenBytes
}
