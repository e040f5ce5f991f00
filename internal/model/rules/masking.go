package rules

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A line may grow by its own size and growthBytes more. Past that, each match becomes shortestWith.
const growthBytes, shortestWith = 256, "*"

// masking is the work of the masks on one line.
type masking struct {
	run *Run
	// cuts is nil unless the line is long.
	cuts cuts
	// examined says that suspect is set, and owned that room is.
	examined, suspect, owned bool
	// removed says that a field may have the removedName.
	removed bool
	// probed is the bytes that findOrigin has had read.
	probed int
	// room is how many more bytes the line may grow by.
	room int
	// origins follow the message as it changes. They are read once a mask has found something there.
	origins      []origin
	knowsOrigins bool
}

// apply reports whether the mask found anything in r.
func (k *masking) apply(m *mask, r *line.Record) (found bool) {
	if !k.examined {
		k.examined, k.suspect = true, k.run.suspects(r)
	}
	if !k.suspect {
		return false
	}
	k.own(r)
	before := *r
	if pushed.HasCopies(r.Fields) {
		before.Fields = slices.Clone(r.Fields)
	}
	inKey := pushed.HasNullKey(r, func(key string) bool { return finds(m.expression, key) })
	head := 0
	if k.cuts != nil {
		head = k.run.long.source.HeadBytes
	}
	covered := k.cover(m, r, head)
	for _, i := range covered.copies {
		k.run.keepAsRival(r.Fields[i])
	}
	found = k.replaceAll(m, r, covered, head)
	inKey = k.rename(m, r.Fields, covered.names) || inKey
	switch {
	case k.cuts != nil: // A long line has no hidden fields.
	case inKey:
		r.Fields = pushed.WithoutHidden(r.Fields)
	case found:
		pushed.Rewrite(r, &before)
	}
	return found || inKey
}

// own gives r fields that may be changed.
func (k *masking) own(r *line.Record) {
	if k.owned {
		return
	}
	k.owned, r.Fields = true, slices.Clone(r.Fields)
	if k.cuts == nil {
		k.room = max(0, min(r.Size()+growthBytes, line.MaxLineBytes-r.Size()-len(r.Fields)*len("_1000")))
	}
}

// replaceAll replaces what is covered of the message and the fields' values, and reports whether there was any.
func (k *masking) replaceAll(m *mask, r *line.Record, covered *cover, headBytes int) (found bool) {
	spans := beyond(covered.message, headBytes)
	var replaced []span
	if len(k.origins) > 0 {
		replaced = slices.Clone(spans)
	}
	found = k.replace(m, &r.Message, spans, k.cuts[theMessage])
	moveOrigins(k.origins, replaced, spans)
	for i := range r.Fields {
		found = k.replace(m, &r.Fields[i].Value, covered.fields[i], k.cuts[i]) || found
	}
	return found
}

// beyond cuts spans to what lies after an offset.
func beyond(spans []span, offset int) []span {
	spans = slices.DeleteFunc(spans, func(s span) bool { return s.Start < offset && s.End <= offset })
	if len(spans) > 0 {
		spans[0].Start = max(spans[0].Start, offset)
	}
	return spans
}

// suspects reports whether any mask may find anything in r.
func (run *Run) suspects(r *line.Record) bool {
	masks := func(text string) bool {
		return slices.ContainsFunc(run.program.anyMask, func(n *query.Node) bool { return finds(n, text) })
	}
	names := func(name string) bool {
		return slices.ContainsFunc(run.program.steps, func(s step) bool { return s.mask != nil && s.mask.mayName(name) })
	}
	isSuspectName := func(name string) bool { return masks(name) || names(name) }
	return masks(r.Message) || run.mayHoldMembers(r.Message) && names(r.Message) || slices.ContainsFunc(r.Fields, func(f line.Field) bool {
		return run.masked.answer(f.Value, masks) || run.suspectNames.answer(f.Name, isSuspectName) ||
			mayBeToken(f) || (holdsValues(f) || quotesObject(f)) && names(f.Value) ||
			pushed.IsHidden(f.Name) && pushed.HasNullKey(r, func(key string) bool { return run.masked.answer(key, masks) })
	})
}

// replace moves the spans to their replacements, and the text's cuts, if it has any, with the text.
// A cut inside a span goes to the end of its replacement.
func (k *masking) replace(m *mask, text *string, spans []span, cuts []int) (found bool) {
	if len(spans) == 0 {
		return false
	}
	var masked strings.Builder
	end := 0
	copyUpTo := func(offset int) {
		for ; len(cuts) > 0 && cuts[0] <= offset; cuts = cuts[1:] {
			cuts[0] = masked.Len() + max(cuts[0]-end, 0)
		}
		masked.WriteString((*text)[end:offset])
	}
	for i, s := range spans {
		copyUpTo(s.Start)
		with, freed := m.with, s.End-s.Start
		if len(cuts) > 0 {
			freed = min(freed, cuts[0]-s.Start)
		}
		if len(with)-freed > k.room {
			with = shortestWith
		}
		if k.cuts == nil { // What one part gains is no room for another.
			k.room -= len(with) - freed
		}
		spans[i] = span{Start: masked.Len(), End: masked.Len() + len(with)}
		masked.WriteString(with)
		end = s.End
	}
	copyUpTo(len(*text))
	*text = masked.String()
	return true
}

// rename masks the fields' names. It numbers a name that is taken, or that no field may have.
func (k *masking) rename(m *mask, fields []line.Field, copies map[string][]span) (found bool) {
	var taken map[string]bool
	var lastNumber map[string]int
	for i, f := range fields {
		wanted := f.Name
		if pushed.IsHidden(f.Name) || !k.replace(m, &wanted, joined(append(m.spans(wanted), copies[wanted]...)), nil) {
			continue
		}
		if !found {
			found, taken, lastNumber = true, map[string]bool{}, map[string]int{}
			for _, other := range fields {
				taken[other.Name] = true
			}
		}
		delete(taken, f.Name)
		name := wanted
		for taken[name] || name == "" || query.IsReserved(name) {
			lastNumber[wanted] = max(lastNumber[wanted], 1) + 1
			name = wanted + "_" + strconv.Itoa(lastNumber[wanted])
		}
		fields[i].Name, taken[name] = name, true
	}
	return found
}
