package query

// FindsRaw reports whether a Regexp leaf's expression is found in v as it is stored, colours and all.
func (n *Node) FindsRaw(v string) bool { return n.expression.matchBytes(v, nil) }

// RawSpans returns the start and end of each match that FindsRaw would see.
func (n *Node) RawSpans(v string) [][]int { return n.expression.re.FindAllStringIndex(v, -1) }
