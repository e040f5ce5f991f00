package text

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// phrase is folded text, taken apart as the writer does a value. A string has the phrase exactly
// if it has the phrase's words at consecutive places, each in a setting that has the gaps around it.
type phrase struct {
	// words are in the order to look them up: the longest first.
	words []phraseWord
	// whole says that no word is left out.
	whole bool
}

type phraseWord struct {
	wantedTerm
	// index is how many words come before it in the phrase.
	index uint32
	// next is the first byte of the next word, or 0 if there is none.
	next byte
}

// maxPhraseWords bounds the work on a long pasted line.
const maxPhraseWords = 64

// phraseOf returns the phrase of a leaf that is only text, or else nil.
func phraseOf(leaf *query.Node) *phrase {
	if leaf == nil || leaf.Folded == "" || len(leaf.Phrases) != 1 || len(leaf.TextTerms) == 0 {
		return nil
	}
	return newPhrase(leaf.Folded, leaf.TextTerms)
}

// newPhrase takes all the terms of some text. It returns nil if a value may divide that text into words in another way.
func newPhrase(text string, terms []query.Term) *phrase {
	first, _ := utf8.DecodeRuneInString(text)
	if !utf8.ValidString(text) || !query.IsSeparator(first) && !strings.HasPrefix(text, terms[0].Word) {
		return nil
	}
	p := &phrase{words: make([]phraseWord, len(terms)), whole: len(terms) <= maxPhraseWords}
	for i, t := range terms {
		gap, rest, _ := strings.Cut(text, t.Word)
		p.words[i], text = phraseWord{wantedTerm: wantedTerm{Term: t, before: gap, after: rest}, index: uint32(i)}, rest
		if i > 0 {
			p.words[i-1].after, p.words[i-1].next = gap, t.Word[0]
		}
	}
	slices.SortStableFunc(p.words, func(a, b phraseWord) int {
		return cmp.Or(cmp.Compare(one(b.Whole()), one(a.Whole())), cmp.Compare(len(b.Word), len(a.Word)))
	})
	p.words = p.words[:min(len(terms), maxPhraseWords)]
	return p
}

// fit says whether a word's occurrence is as a phrase needs it.
type fit uint8

const (
	noFit fit = iota
	mayFit
	sureFit
)

func (w *phraseWord) fitAfter(g *gapAfter) fit {
	switch {
	case !g.agreesWith(w.after):
		return noFit
	case g.ending == isCut && len(w.after) >= len(g.after):
		return mayFit
	case w.next != 0 && (g.ending != endsAtWord || len(w.after) != len(g.after)), len(w.after) > len(g.after):
		return noFit
	case w.after != "" && len(w.after) < len(g.after) && g.after[len(w.after)] >= utf8.RuneSelf: // That may be a mark.
		return mayFit
	}
	return sureFit
}

func (w *phraseWord) mayFollow(g *gapAfter) bool { return w.fitAfter(g) != noFit }

func (w *phraseWord) fit(s *setting) fit {
	if w.next != 0 && s.next != 0 && s.next != w.next && (s.next != anyLetter || !isLetter(w.next)) {
		return noFit
	}
	before := sureFit
	switch isWhole := len(s.before) < maxGapBefore; {
	case w.index > 0 && (s.afterEscape || isWhole && len(s.before) != len(w.before)):
		return noFit
	case bytes.HasSuffix(s.before, intern.Bytes(w.before)):
	case isWhole || !strings.HasSuffix(w.before, intern.String(s.before)):
		return noFit
	case w.index == 0: // Otherwise the word before tells.
		before = mayFit
	}
	return min(before, w.fitAfter(&s.gapAfter))
}
