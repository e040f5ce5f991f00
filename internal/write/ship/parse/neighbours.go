package parse

import (
	"cmp"
	"strings"
)

// recogniseInFile is recognise for the line between at and end, with the evidence of the lines around it. A line may be read several times, but votes once.
func (p *Parser) recogniseInFile(e *entry, at, end int) {
	layouts := p.in.Carry.layouts
	layouts.Closed = at < p.voted
	p.voted = max(p.voted, end)
	evidence := &p.reader.Evidence
	evidence.Layouts, evidence.Sent, evidence.Previous, evidence.Observed = layouts, p.clock.Written, p.clock.Previous, e.container.time != 0
	if evidence.Observed {
		evidence.Sent = e.container.time
	}
	p.recognise(e)
	p.reader.Layouts = nil
}

// gatherVotes has the lines from an offset vote, unless they have. It reports whether there were any.
func (p *Parser) gatherVotes(from int) bool {
	if p.peeking || p.voted > from {
		return false
	}
	p.peek(from, func(*entry) {})
	return p.voted > from
}

// lastLinesBytes is how much of the text's end is searched for a line of the present.
const lastLinesBytes = 4 << 10

// learnMeaning searches the newest lines, past an offset, for one that shows what a zone such as CST means. It reports whether it found one.
func (p *Parser) learnMeaning(from int) bool {
	if p.peeking || p.lookedForMeaning {
		return false
	}
	p.lookedForMeaning = true
	from = max(from, strings.LastIndexByte(p.in.Data[:max(0, len(p.in.Data)-lastLinesBytes)], '\n')+1)
	known, voted := p.clock.Meaning, p.voted
	p.voted = len(p.in.Data) // These lines vote in their turn.
	p.peek(from, func(e *entry) { p.clock.Meaning = cmp.Or(e.stamp.Meaning, p.clock.Meaning) })
	p.voted = voted
	return p.clock.Meaning != known
}

// peek reads up to lookAhead lines from an offset. It stops at a container's line that is cut, since reading one rearranges the input.
func (p *Parser) peek(from int, visit func(*entry)) {
	p.peeking = true
	var next entry
	for range lookAhead {
		raw, _, ok := p.physical(from)
		if _, wrapping := p.open(raw); !ok || wrapping.partial {
			break
		}
		from, ok = p.read(from, &next)
		if !ok {
			break
		}
		visit(&next)
	}
	p.peeking = false
}
