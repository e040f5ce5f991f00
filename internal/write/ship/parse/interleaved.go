package parse

import "strings"

const (
	// maxInterleavedLines is how many lines of other containers may stand between two lines of one event.
	maxInterleavedLines = 100
	// maxInterleavedBytes ends a chain of events that overlap, since a call must take all of it or none.
	maxInterleavedBytes = 256 << 10
)

// takeInterleaved looks past other containers' lines, from an offset, for the next line of an event's own container.
// If that continues the event, it is moved to the offset. Nothing waits for it, since that would hold up all the others.
func (p *Parser) takeInterleaved(e *event, from int) bool {
	head := e.head
	nameAt := strings.Index(head.written, head.source)
	if !head.prefixed || head.container.stream != "" || nameAt < 0 || p.in.Carry.Cut > from { // Moving lines would move the cut.
		return false
	}
	prefix := head.written[:min(nameAt+len(head.source)+1, len(head.written))]
	for at, n := from, 0; n <= maxInterleavedLines; n++ {
		raw, end, ok := p.physical(at)
		if !ok || end-p.lastStop > maxInterleavedBytes || p.in.Torn && end == len(p.in.Data) {
			return false
		}
		if !strings.HasPrefix(raw, prefix) {
			at = end
			continue
		}
		own := entry{text: raw}
		p.recognise(&own)
		if at == from || !e.sharesSource(&own) || !p.continues(e, &own, 0) {
			return false
		}
		p.rewrite([]cut{{stretch{from, at}, 1}, {stretch{at, end}, 0}})
		return true
	}
	return false
}
