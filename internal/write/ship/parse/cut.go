package parse

import "strings"

// CutField marks a line that may be only a part of what was written, or hold parts of two lines.
const CutField = "line_cut"

// isCut reports whether the event between two offsets gets the CutField. A JSON object shows by itself that it has ended.
func (p *Parser) isCut(e *entry, start, end int) bool {
	if cut := p.in.Carry.Cut; start < cut && cut <= end {
		return true
	}
	last := p.in.Data[end-1]
	return p.in.Torn && end == len(p.in.Data) && !e.json && last != '\n' && last != '\r'
}

// passCut counts off the text that has been used. Zeros that stand before a line are not that line.
func (c *Carry) passCut(used string) {
	if c.Cut > 0 && c.Cut <= len(used) && strings.TrimLeft(used[c.Cut-1:], "\x00") == "" {
		c.Cut = 1
		return
	}
	c.Cut = max(c.Cut-len(used), 0)
}
