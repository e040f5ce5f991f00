package ship

import "slices"

// portion is the lines of a batch that go in one request.
type portion struct {
	to    destination
	text  []byte
	lines int
}

// stretch is some lines of one source in a batch's text, from the end of the stretch before.
type stretch struct {
	source     string
	end, lines int
}

// portions divides the batch. The sources whose lines wait for one dataset's quota are apart from the others.
func (b *batch) portions() (all []*portion) {
	var lanes []string
	laneOf := map[string]int{} // by source, since a debt may change meanwhile
	for _, s := range b.stretches {
		if _, known := laneOf[s.source]; !known {
			owed, _ := b.outbox.withheld.debtOf(s.source)
			if !slices.Contains(lanes, owed.dataset) {
				lanes = append(lanes, owed.dataset)
			}
			laneOf[s.source] = slices.Index(lanes, owed.dataset)
		}
	}
	if len(lanes) <= 1 {
		return (&portion{b.to, b.text, b.lines}).byExportedDataset()
	}
	apart, start := slices.Repeat([]portion{{to: b.to}}, len(lanes)), 0
	for _, s := range b.stretches {
		p := &apart[laneOf[s.source]]
		p.text, p.lines, start = append(p.text, b.text[start:s.end]...), p.lines+s.lines, s.end
	}
	for i := range apart {
		all = append(all, apart[i].byExportedDataset()...)
	}
	return all
}
