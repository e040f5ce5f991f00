package text

import (
	"bytes"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// wordFinder finds the words of a text in any script. It takes the text as ASCII, which lex reads
// many bytes at a time, and leaves to package query only the stretches around other characters.
type wordFinder struct {
	// text is folded, but for the case of the letters that were ASCII already. It has lex.Padding.
	text []byte
	// changed has the stretches of the text that were not ASCII.
	changed []run
	// others has the words in and around those.
	others []run
	// hasEscapes is false if no word starts after a written-out escape.
	hasEscapes bool
	scanner    lex.Scanner
	// runs has the runs of ASCII letters and digits. words is runs, or else mended.
	runs, mended lex.Columns
	words        *lex.Columns
}

// folded returns the text all in lower case. It has lex.Padding.
func (f *wordFinder) folded() []byte { return f.scanner.Folded }

// scan reads a value or an element, and reports whether that is query.Plain.
func (f *wordFinder) scan(v string) (plain bool) {
	plain = f.scanner.Scan(v)
	f.changed, f.others = f.changed[:0], f.others[:0]
	if plain || find.BareASCII(intern.Bytes(v)) == len(v) {
		f.text = append(f.text[:0], v...)
	} else {
		f.fold(query.Shown(v))
		f.scanner.Scan(intern.String(f.text))
	}
	f.text = intern.Grow(f.text, lex.Padding)
	f.hasEscapes = !plain && (bytes.IndexByte(f.text, '%') >= 0 || bytes.IndexByte(f.text, '#') >= 0 || bytes.IndexByte(f.text, '\\') >= 0)
	f.runs.Len, f.words = 0, &f.runs
	f.scanner.AppendWords(&f.runs, 0, 0)
	if len(f.changed) > 0 {
		f.mend()
	}
	return plain
}

// fold sets the text to a value that has lost its terminal escapes.
func (f *wordFinder) fold(shown string) {
	f.text = f.text[:0]
	for {
		from := find.BareASCII(intern.Bytes(shown))
		for from < len(shown) && shown[from] < utf8.RuneSelf {
			from += 1 + find.BareASCII(intern.Bytes(shown[from+1:]))
		}
		if from == len(shown) {
			f.text = append(f.text, shown...)
			return
		}
		to := from
		for to < len(shown) && shown[to] >= utf8.RuneSelf {
			to++
		}
		from = max(from-1, 0) // Marks belong to the character before them.
		f.text = append(f.text, shown[:from]...)
		start := len(f.text)
		f.text, shown = query.AppendFold(f.text, shown[from:to]), shown[to:]
		f.changed = append(f.changed, run{uint32(start), uint32(len(f.text))})
	}
}

// mend sets the words to the runs, with the true words in place of those that touch a changed stretch.
func (f *wordFinder) mend() {
	folded, taken, done := f.folded(), 0, uint32(0)
	f.mended.Len, f.words = 0, &f.mended
	inWord := func(at uint32) bool { return folded[at] >= utf8.RuneSelf || isLetterOrDigit(folded[at]) }
	for _, c := range f.changed {
		if c.to <= done {
			continue
		}
		from, to := max(c.from, done), c.to
		for from > done && inWord(from-1) {
			from--
		}
		for int(to) < len(folded) && inWord(to) {
			to++
		}
		first := taken
		for taken < f.runs.Len && f.runs.Starts[taken] < from {
			taken++
		}
		f.mended.AppendFrom(&f.runs, first, taken)
		for taken < f.runs.Len && f.runs.Starts[taken] < to {
			taken++
		}
		f.addWordsOf(from, to)
		done = to
	}
	f.mended.AppendFrom(&f.runs, taken, f.runs.Len)
}

func (f *wordFinder) addWordsOf(from, to uint32) {
	folded, last := f.folded(), uint32(0)
	query.FoldedWords(folded[from:to], func(word []byte) {
		start := uint32(cap(folded) - cap(word))
		end := start + uint32(len(word))
		if end == last { // It starts after a written-out escape.
			return
		}
		last, f.others = end, append(f.others, run{start, end})
		f.mended.Append(lex.Word{Start: start, End: end, Class: beyondASCII | lex.OtherLetter | lex.Digit*lex.Class(one(hasDigit(intern.String(word))))}, 0)
	})
}

// startAfterEscape returns where a word starts within another, after a written-out escape, or else 0.
func (f *wordFinder) startAfterEscape(start, end uint32) (inner uint32) {
	query.FoldedWords(f.folded()[start-1:end], func(word []byte) {
		if at := end - uint32(len(word)); at > start {
			inner = at
		}
	})
	return inner
}

// addOddKeys tells a filter of the IDs that are not among the runs, but for single words that start after escapes.
func (f *wordFinder) addOddKeys(filter *idfilter.Builder) {
	folded := f.folded()
	for _, word := range f.others {
		filter.AddWord(folded[word.from:word.to])
	}
	if f.hasEscapes {
		filter.AddEscaped(folded, f.scanner.Variables())
	}
}
