package block

import "slices"

// Extract returns one batch as a block of its own, as Build would make it. It
// moves cells, and renders no text.
func (v *View) Extract(batch int) (*Block, error) {
	rows, err := v.Rows()
	if err != nil {
		return nil, err
	}
	places := rows.Place[v.Spans[batch].Row:v.Spans[batch+1].Row]
	w := newBuilder(len(places))
	defer builders.Put(w)
	// These map the old numbers to the new, plus 1.
	patterns, groups := make([]uint32, v.Patterns.Len()), make([]uint32, len(v.Groups))
	patternOf := func(old uint32) uint32 {
		if patterns[old] == 0 {
			patterns[old] = w.patterns.intern(string(v.Pattern(old))) + 1
		}
		return patterns[old] - 1
	}
	for _, c := range v.CommonsOf(batch) {
		w.commons = append(w.commons, Common{w.names.intern(v.Names.At(c.Name)), patternOf(c.Pattern)})
	}
	for row, place := range places {
		g := v.GroupOf(int(place))
		parts := v.Parts[g.FirstPart:g.EndPart]
		group := &groups[parts[0].Group]
		if *group == 0 {
			w.beginShape(g.kin)
			for _, p := range parts {
				w.addToShape(w.names.intern(v.Names.At(p.Name)), p.Slots)
			}
			*group = w.endShape() + 1
		}
		w.starts[row], w.times[row], w.groupOf[row] = uint32(len(w.cells)), rows.Times[place], uint16(*group-1)
		for i := range parts {
			cells, err := v.Cells(&parts[i])
			if err != nil {
				return nil, err
			}
			line := int(place) - int(g.Start)
			choice := v.choiceOf(&parts[i], &cells, line)
			if err := v.loadPattern(choice); err != nil {
				return nil, err
			}
			w.cells = append(w.cells, uint64(patternOf(choice)))
			for column := 1; column < len(cells.Columns); column++ {
				w.cells = append(w.cells, cells.Get(column, line))
			}
		}
	}
	return w.block(), nil
}

// BatchesWith returns the batches in which a field may have a value that matches,
// or none if they have over maxLines between them. It needs only the head.
func (b *Block) BatchesWith(field string, matches func(value string) bool, maxLines int) (batches []int) {
	name := b.Names.Index(field)
	if name < 0 {
		return nil
	}
	varies := slices.ContainsFunc(b.Parts, func(p Part) bool { return int(p.Name) == name })
	for batch := range b.Headers {
		may := varies
		for _, c := range b.CommonsOf(batch) {
			if int(c.Name) == name {
				may = matches(b.Pattern(c.Pattern).Text())
			}
		}
		if !may {
			continue
		}
		if maxLines -= int(b.Spans[batch+1].Row - b.Spans[batch].Row); maxLines < 0 {
			return nil
		}
		batches = append(batches, batch)
	}
	return batches
}

// Excerpt returns some batches as one block, in which their lines keep their keys.
func (v *View) Excerpt(batches []int) (*Block, error) {
	views := make([]View, len(batches))
	for i, batch := range batches {
		extracted, err := v.Extract(batch)
		if err != nil {
			return nil, err
		}
		extracted.setHeaders(v.Headers[batch : batch+1])
		views[i].Block = extracted
	}
	return Merge(views, NoPause)
}
