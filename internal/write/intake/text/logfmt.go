package text

import (
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// readPairs adds the key=value pairs that text starts with.
func (r *Reader) readPairs(text string) (run unpack.Run, pairs int) {
	known := len(r.line.Fields)
	r.line.Fields, run = unpack.AppendPairs(r.line.Fields, text, maxPairs, r.arena)
	pairs = len(r.line.Fields) - known
	if pairs == maxPairs {
		r.clip(text, run.Rest)
	}
	return run, pairs
}

// clip notes that reading stopped at a limit, if the rest of a text may have pairs.
func (r *Reader) clip(text, rest string) {
	if r.Clipped == "" && strings.IndexByte(rest, '=') >= 0 {
		r.Clipped = text
	}
}

// readLoosePairs adds the pairs in text, and passes over the words between them.
func (r *Reader) readLoosePairs(text string) {
	l, previous := &r.line, ""
	for words := 0; text != "" && words < maxPairs && len(l.Fields) < maxPairs; words++ {
		run, pairs := r.readPairs(skipBlank(text))
		word := ""
		if _, after, quoted := cutQuoted(run.Rest); quoted {
			text = after
		} else {
			word, text = cutWord(run.Rest)
		}
		if pairs == 1 && isProse(previous) && isProse(word) {
			l.InProse = append(l.InProse, l.Fields[len(l.Fields)-1])
		}
		previous = word
	}
	r.clip(text, text)
}

// isProse reports whether a word is in lower case, but for the sign that may end it.
func isProse(word string) bool {
	word = strings.TrimRight(word, ",.!?")
	return word != "" && !strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsLower(r) })
}

// ReadClosingPairs finds only the pairs that end a line.
func (r *Reader) ReadClosingPairs(text string, arena *scan.Arena) *Line {
	r.arena, r.layout = arena, nil
	r.line = Line{Fields: r.line.Fields[:0], Body: WithoutEscapes(text, arena)}
	r.readLastPairs(r.line.Body)
	return &r.line
}

// readLastPairs adds the pairs that end a line of prose, if there are at least two, or the line is klog's.
func (r *Reader) readLastPairs(text string) {
	if strings.IndexByte(text, '=') < 0 {
		return
	}
	if details, isKlog := klogDetails(text); isKlog && r.readKlogPairs(details) {
		return
	}
	known := len(r.line.Fields)
	for {
		equals := strings.IndexByte(text, '=')
		if equals < 0 {
			return
		}
		start := equals
		for start > 0 && scan.IsKeyByte(text[start-1]) {
			start--
		}
		if start == 0 || text[start-1] == ' ' || text[start-1] == '\t' {
			run, pairs := r.readPairs(text[start:])
			if pairs >= 2 && run.Rest == "" && (!run.Listed || !r.endsInBracket()) {
				return
			}
			r.line.Fields = r.line.Fields[:known]
			if pairs > 0 {
				text = run.Rest
				continue
			}
		}
		// The rest of this word holds no key.
		_, text, _ = strings.Cut(text[equals:], " ")
	}
}

// endsInBracket reports whether listed pairs are a part of some larger text, such as "User(id=1, name=ann, age=7)".
func (r *Reader) endsInBracket() bool {
	last := r.line.Fields[len(r.line.Fields)-1].Value
	return last != "" && strings.IndexByte(")]}", last[len(last)-1]) >= 0
}
