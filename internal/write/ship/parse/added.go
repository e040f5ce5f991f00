package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// A line that lacks one of Input.Fields gets it as a member. Where the line has that name too, the parser only says
// which fields are its origin, and package normal decides between the values, as it does for every protocol.

// isOrigin reports whether one of Input.Fields says where lines came from. The machine that reads a log need not have written it.
func (p *Parser) isOrigin(f line.Field) bool {
	return f.Value != "" && normal.Competes(f.Name) && (f.Name != "host" || p.HostNamed)
}

// has reports whether an entry has the name of one of Input.Fields.
func (p *Parser) has(e *entry, i int) bool {
	name := p.in.Fields[i].Name
	return e.has&(1<<i) != 0 || hasField(e.fields, name) || name == streamField && e.container.stream != ""
}

// appendOrigin writes the members that outrank an entry's own. They must come before any that is not null.
func (p *Parser) appendOrigin(e *entry) {
	for i, f := range p.in.Fields {
		if p.has(e, i) && p.isOrigin(f) {
			p.out = normal.AppendOriginMember(p.out, f)
		}
	}
	if !e.json {
		return
	}
	if e.container.stream != "" && strings.Contains(e.text, `"`+streamField+`"`) {
		p.out = normal.AppendOriginMember(p.out, line.Field{Name: streamField, Value: e.container.stream})
	}
	for i := 0; e.prefixed && i < len(e.fields); i++ {
		p.out = normal.AppendOriginMember(p.out, e.fields[i])
	}
}

// streamField says whether a container wrote a line to stdout or to stderr.
const streamField = "stream"
