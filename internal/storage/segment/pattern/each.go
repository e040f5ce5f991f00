package pattern

// Examples calls visit for each of the groups that is wanted, with its entries, from <= entry < to,
// and its pattern with a 0 in every slot. The example is valid only during the call.
func (c *Cursor) Examples(groups Range, wanted func(from, to int) bool, visit func(from, to int, example []byte)) {
	var example []byte
	table := c.groups(groups)
	for i := range table.len() {
		g := table.at(i)
		if !wanted(g.first, g.first+g.entries) {
			continue
		}
		example = append(example[:0], c.textWindow.At(c.store.Text+int64(g.text), g.textSize)...)
		for at, b := range example {
			if b == slotMark {
				example[at] = '0'
			}
		}
		c.file.Meter.Spend(4 * len(example))
		visit(g.first, g.first+g.entries, example)
	}
}
