package text

import (
	"slices"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// A symbol is a separator beyond ASCII, such as → or an emoji. An index with places has a key for each, since text may have no word.

// eachSymbol calls visit with each symbol of some folded text, and tells whether a mark follows it.
func eachSymbol(folded string, visit func(symbol string, marked bool)) {
	for at, r := range folded {
		if r >= utf8.RuneSelf && r != utf8.RuneError && query.IsSeparator(r) {
			end := at + utf8.RuneLen(r)
			next, _ := utf8.DecodeRuneInString(folded[end:])
			visit(folded[at:end], query.IsMark(next))
		}
	}
}

// addSymbols lists a string under the symbols of one of its texts.
func (x *indexWriter) addSymbols(f *wordFinder, number uint32) {
	for _, c := range f.changed {
		eachSymbol(intern.String(f.folded()[c.from:c.to]), func(symbol string, marked bool) {
			var room [len(symbolMark) + utf8.UTFMax]byte
			key := append(append(room[:0], symbolMark...), symbol...)
			if marked {
				key = append(room[:0], markedSymbolsKey...)
			}
			x.addShort(key, number)
		})
	}
}

// symbolsOf returns the first few symbols of some phrases.
func symbolsOf(phrases []query.Term) (symbols []string) {
	const maxSymbols = 4
	for _, p := range phrases {
		eachSymbol(p.Word, func(symbol string, _ bool) {
			if len(symbols) < maxSymbols && !slices.Contains(symbols, symbol) {
				symbols = append(symbols, symbol)
			}
		})
	}
	return symbols
}

// symbolSource returns the way to the strings that may have a symbol. Those that surely do match a leaf that is just that.
func (c *Cursor) symbolSource(symbol string, leaf *query.Node) source {
	alone, marked := c.lookup(symbolMark+symbol), c.lookup(markedSymbolsKey)
	return source{cost: cost(alone.size+marked.size) * costOfPostingByte, addTo: func(found Candidates) {
		into := found.Set
		if leaf.Folded == symbol {
			into = found.Sure
		}
		c.AddTo(into, alone)
		c.AddTo(found.Set, marked)
	}}
}
