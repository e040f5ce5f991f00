package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// removal is the names of the fields that a rule removes.
type removal []string

// removedName marks a field until the last rule has run, since origins and cuts go by the fields' indexes. No field has this name.
const removedName = ""

func isRemoved(f line.Field) bool { return f.Name == removedName }

// removedText is how a removal replaces text.
var removedText = &mask{with: defaultWith}

func (names removal) check() error {
	if len(names) == 0 {
		return errors.New("remove needs the name of a field")
	}
	for _, name := range names {
		if name == line.PartField || name == line.PieceField || name == line.CutField {
			return fmt.Errorf("remove: %s shows that a line is not whole, and must stay", name)
		} else if err := checkFieldName(name); err != nil {
			return fmt.Errorf("remove: %w", err)
		}
	}
	return nil
}

func checkFieldName(name string) error {
	switch {
	case name == "" || name != strings.TrimSpace(name) || len(name) > unpack.MaxNameBytes:
		return fmt.Errorf("%.80q is not the name of a field", name)
	case strings.ContainsAny(name, "*,"):
		return fmt.Errorf("%q is not the name of one field: give each in full", name)
	case query.IsReserved(name):
		return fmt.Errorf("a line's %s is not a field", name)
	}
	return pushed.CheckName(name)
}

// has reports whether a field is one of those named, a member of one, or a second value of either.
func (names removal) has(field string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		rest, ok := strings.CutPrefix(field, name)
		return ok && (rest == "" || rest[0] == '.' || rest == line.SecondSuffix)
	})
}

// hasEnding is has for a member that may lie in objects which opened out of sight.
func (names removal) hasEnding(member string) bool {
	return names.has(member) || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "."+member) })
}

// mayBeIn reports whether a text may have a key that ends one of the names.
func (names removal) mayBeIn(text string) bool {
	return strings.Contains(text, `\u00`) || slices.ContainsFunc(names, func(name string) bool {
		return strings.Contains(text, name[strings.LastIndexByte(name, '.')+1:])
	})
}

// remove takes some fields from r, and masks the text that has their values. It reports whether it changed r.
func (k *masking) remove(names removal, r *line.Record) (found bool) {
	head := 0
	if k.cuts != nil {
		head = k.run.long.source.HeadBytes
	}
	c := k.coverRemoved(names, r, head)
	if c == nil {
		return false
	}
	k.own(r)
	before := *r
	before.Fields = slices.Clone(r.Fields)
	found = k.replaceAll(removedText, r, c, head)
	if k.cuts == nil { // A long line has no hidden fields.
		pushed.Rewrite(r, &before)
		pushed.Remove(r, names.has, defaultWith)
	}
	for i, f := range r.Fields {
		if names.has(f.Name) {
			r.Fields[i], found = line.Field{Name: removedName}, true
			clear(k.cuts[i])
		}
	}
	k.origins = slices.DeleteFunc(k.origins, func(o origin) bool { return isRemoved(r.Fields[o.field]) })
	k.run.unlisted = slices.DeleteFunc(k.run.unlisted, func(f line.Field) bool { return names.has(f.Name) })
	k.run.rivals = slices.DeleteFunc(k.run.rivals, func(other rival) bool { return names.has(other.name) })
	k.removed = true
	return found
}

// coverRemoved returns all the text that has a removed value, or nil if the line has nothing to remove.
func (k *masking) coverRemoved(names removal, r *line.Record, headBytes int) *cover {
	mayHold := func(f line.Field) bool { return names.has(f.Name) || holdsValues(f) && names.mayBeIn(f.Value) }
	mayBeOpen := headBytes > 0 && (k.run.long.source.OpenKeys == "" || names.mayBeIn(k.run.long.source.OpenKeys))
	if !mayBeOpen && k.run.beyond == nil && !slices.ContainsFunc(r.Fields, mayHold) && !names.mayBeIn(r.Message) {
		return nil
	}
	c := &cover{fields: make([][]span, len(r.Fields)), steps: leastSteps + stepsPerByte*r.Size()}
	c.coverRemovedFields(names, r, k.run.beyond)
	if !k.knowsOrigins && slices.ContainsFunc(c.values, func(v value) bool { return hasEscapes(r.Message) || strings.Contains(r.Message, v.text) }) {
		k.knowsOrigins = true
		k.readOrigins(r)
	}
	telling := tellingValues(c.values, names, r.Fields)
	c.message = c.copiesIn(r.Message, telling)
	for _, o := range k.origins {
		if f := r.Fields[o.field]; names.has(f.Name) && o.at.Start < o.at.End {
			c.message = append(c.message, o.at)
		} else if names.has(f.Name) && !telling[f.Value] {
			c.message = append(c.message, k.findOrigin(c, r.Message, f)...)
		}
	}
	for _, stretch := range []span{{End: headBytes}, {Start: headBytes, End: len(r.Message)}} {
		for _, s := range names.spansIn(r.Message[stretch.Start:stretch.End], within(joined(slices.Clone(c.message)), stretch), k.run.sight == query.SomeText) {
			c.message = append(c.message, span{Start: stretch.Start + s.Start, End: stretch.Start + s.End})
		}
	}
	if mayBeOpen { // The value's start is out of sight, so nothing shows where it ends.
		c.message = append(c.message, span{Start: headBytes, End: len(r.Message)})
	}
	c.message = continuedPastHead(r.Message, joined(c.message), headBytes)
	if len(c.message) > 0 && !k.knowsOrigins {
		k.knowsOrigins = true
		k.readOrigins(r)
	}
	c.spreadFromOrigins(r, k.origins)
	for i, f := range r.Fields {
		if !names.has(f.Name) && !pushed.IsHidden(f.Name) && f.Name != line.PartField {
			c.fields[i] = append(c.fields[i], c.copiesIn(f.Value, telling)...)
		}
	}
	c.spreadToHexIDs(r.Fields, viewsOf(r.Message))
	joinAll(c.fields)
	return c
}

// findOrigin returns where a field was read from, if the reader could not say: the copy of its value at which a change changes the field.
// Failing that, it returns every copy.
func (k *masking) findOrigin(c *cover, message string, f line.Field) []span {
	const maxTries, mark = 8, "0"
	copies := joined(c.copiesIn(message, map[string]bool{f.Value: true}))
	if len(copies) < 2 {
		return copies
	}
	for _, s := range copies[:min(len(copies), maxTries)] {
		k.probed += len(message)
		if k.probed > line.MaxLineBytes {
			break
		}
		changed := (&view{text: message[:s.End] + mark + message[s.End:]}).decoded(colourAt)
		if slices.ContainsFunc(k.run.read(changed.text), func(o line.Origin) bool { return o.Field == line.Field{Name: f.Name, Value: f.Value + mark} }) {
			return []span{s}
		}
	}
	return copies
}

// coverRemovedFields covers the removed fields, also where one field holds many, and lists their values.
func (c *cover) coverRemovedFields(names removal, r *line.Record, unlisted *line.Unlisted) {
	list := func(f line.Field) {
		if f.Value != "" && len(c.values) < maxRemovedValues {
			c.values = append(c.values, value{name: f.Name, text: f.Value})
		}
		if holdsValues(f) {
			eachScalar(f, func(name, text string, _, _ int) {
				if text != "" && len(c.values) < maxRemovedValues {
					c.values = append(c.values, value{name: name, text: text})
				}
			})
		}
	}
	try := func(field int, f line.Field, start int) {
		if names.has(f.Name) {
			list(f)
			c.fields[field] = append(c.fields[field], span{Start: start, End: start + len(f.Value)})
		} else if holdsValues(f) && names.mayBeIn(f.Value) {
			names.eachMemberIn(f.Value, f.Name, func(name string, s span) {
				list(line.Field{Name: name, Value: f.Value[s.Start:s.End]})
				c.fields[field] = append(c.fields[field], span{Start: start + s.Start, End: start + s.End})
			})
		}
	}
	for i, f := range r.Fields {
		if f.Name != unpack.ExtraFields || names.has(f.Name) {
			try(i, f, 0)
			continue
		}
		for extra, start := range unpack.Extras(f.Value) {
			try(i, extra, start)
		}
	}
	for f := range unlisted.Fields() {
		if names.has(f.Name) {
			list(f)
		}
	}
}

// maxRemovedValues bounds the elements of arrays, and the like, whose copies are looked for.
const maxRemovedValues = 10_000

// tellingValues returns those that no text has by chance. One that a remaining field has too, such as a service's name, is no secret.
func tellingValues(values []value, names removal, fields []line.Field) map[string]bool {
	const leastBytes, leastWordBytes = 6, 12
	telling := map[string]bool{}
	for _, v := range values {
		if len(v.text) >= leastWordBytes || len(v.text) >= leastBytes && strings.ContainsFunc(v.text, func(r rune) bool { return !unicode.IsLetter(r) }) {
			telling[v.text] = true
		}
	}
	for _, f := range fields {
		if !names.has(f.Name) && !pushed.IsHidden(f.Name) {
			delete(telling, f.Value)
		}
	}
	return telling
}

// copiesIn returns where a text has one of the cover's values after its name, or a telling one anywhere.
func (c *cover) copiesIn(text string, telling map[string]bool) (all []span) {
	const fewValues = 16
	if len(c.values) == 0 || len(c.values) <= fewValues && !hasEscapes(text) && !slices.ContainsFunc(c.values, func(v value) bool { return strings.Contains(text, v.text) }) {
		return nil
	}
	if c.mentions == nil {
		c.mentions = map[mention]bool{}
		for _, v := range c.values {
			c.mentions[mentionOf(&v)] = true
		}
	}
	for view := viewsOf(text); view != nil; view = view.from {
		var spans []span
		c.steps -= len(c.values)
		c.eachMention(view.text, c.values, func(at span, m mention, _ bool) {
			if telling[m.text] || m.name != "" && c.mentions[m] {
				spans, c.steps = append(spans, at), c.steps-spanSteps
			}
		})
		if c.steps < 0 {
			return []span{{End: len(text)}}
		}
		all = append(all, view.toText(joined(spans))...)
	}
	return all
}
