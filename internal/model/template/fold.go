package template

import (
	"cmp"
	"slices"
	"strings"
)

// Count is how many lines have a template.
type Count struct {
	Template string
	Lines    uint64
}

const (
	// Variants are sought among the commonest templates, of up to maxVariantBytes in all, and free text among maxFolded.
	maxVariantBytes, maxFolded = 2 << 20, 50_000
	// MaxExceptions keeps the query for a pattern's lines within the length that a query may have.
	MaxExceptions = 32
)

// Stop is told of work, in units of some tens of nanoseconds, and reports whether to give up. Once true, it stays so.
type Stop func(work int) bool

// Fold returns patterns for those of the templates that are variants of each other. A template that
// the Set does not find is a pattern by itself. The result does not depend on the order of counts, which Fold changes.
// If it is stopped, the Set is empty.
func Fold(counts []Count, stop Stop) *Set {
	slices.SortFunc(counts, func(a, b Count) int {
		if a.Lines != b.Lines {
			return cmp.Compare(b.Lines, a.Lines)
		}
		return strings.Compare(a.Template, b.Template)
	})
	var drafts []*draft
	all := counts
	counts = counts[:min(len(counts), maxFolded)]
	for bytes := 0; len(counts) > 0 && bytes < maxVariantBytes && !stop(len(counts[0].Template)); counts = counts[1:] {
		c := counts[0]
		drafts = append(drafts, &draft{text: c.Template, tokens: tokensOf(c.Template), lines: c.Lines})
		bytes += len(c.Template)
	}
	drafts = foldVariants(drafts, stop)
	variants := setOf(drafts)
	for _, c := range counts {
		if !stop(len(c.Template)/4) && variants.Find(c.Template) < 0 {
			drafts = append(drafts, &draft{text: c.Template, lines: c.Lines})
		}
	}
	foldEnds(drafts, 0, stop)
	if stop(0) {
		return new(Set)
	}
	set := separateFailures(setOf(merge(drafts)), all, stop)
	if stop(0) {
		return new(Set)
	}
	return set
}

// draft is a template on its way to a pattern.
type draft struct {
	// tokens is used only to fold variants.
	tokens []string
	// text is the tokens joined, unless changed is set.
	text  string
	lines uint64
	// folded says that it stands for several templates, and common that foldEnds has left it apart.
	changed, folded, common bool
}

func (d *draft) replace(at int, marker string) {
	d.tokens[at], d.changed, d.folded = marker, true, true
}

// merge makes one draft of those that have become the same.
func merge(drafts []*draft) []*draft {
	byText, kept := make(map[string]*draft, len(drafts)), drafts[:0]
	for _, d := range drafts {
		if d.changed {
			d.text, d.changed = strings.Join(d.tokens, ""), false
		}
		first, known := byText[d.text]
		if known {
			first.lines += d.lines
			first.folded = first.folded || d.folded
			continue
		}
		byText[d.text] = d
		kept = append(kept, d)
	}
	return kept
}

// setOf lists the folded drafts. One that a more general one stands for is left to that, unless it should be seen apart.
func setOf(drafts []*draft) *Set {
	drafts = slices.DeleteFunc(slices.Clone(drafts), func(d *draft) bool { return !d.folded && !d.common && !tellsOfFailure(d.text) })
	generality := make(map[*draft]int, len(drafts))
	for _, d := range drafts {
		generality[d] = d.generality()
	}
	slices.SortFunc(drafts, func(a, b *draft) int {
		return cmp.Or(cmp.Compare(generality[b], generality[a]), cmp.Compare(b.lines, a.lines), strings.Compare(a.text, b.text))
	})
	all, apart := new(Set), map[int]int{}
	for _, d := range drafts {
		general := all.Find(d.text)
		switch {
		case general < 0 && d.folded:
			all.Add(d.text)
		case general >= 0 && apart[general] < MaxExceptions*3/4 && (d.common || showFailure(all.Patterns[general], d.text) != ""):
			apart[general]++
			all.Add(d.text)
		}
	}
	return NewSet(slices.DeleteFunc(slices.Clone(all.Patterns), func(p string) bool { return len(all.Exceptions(p)) > MaxExceptions }))
}

// generality is greater for a draft than for any other that it stands for.
func (d *draft) generality() int {
	const limit = 1 << 10 // which no template reaches
	generality := strings.Count(d.text, AnyWord)
	if strings.HasSuffix(d.text, Rest) {
		generality += limit * (limit - len(tokensOf(d.text)))
	}
	return generality
}

func countWords(tokens []string) (words int) {
	for _, token := range tokens {
		if isWord(token) {
			words++
		}
	}
	return words
}
