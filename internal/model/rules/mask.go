package rules

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	resyntax "regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

const (
	defaultWith  = "[masked]"
	maxWithBytes = 64
	// A line may grow by its own size and growthBytes more. Past that, each match becomes shortestWith.
	growthBytes  = 256
	shortestWith = "*"
)

var (
	groupReference = regexp.MustCompile(`\$(\d|\{)|\\\d`)
	// escapes end in a letter or a digit, and would hide the start of a word from \b: a terminal's colours, and JSON's \n or \u003d.
	escapes = regexp.MustCompile(`(\x1b|\\u001[bB])\[[0-9;:]*[A-Za-z]|\\[nrt]|\\u[0-9A-Fa-f]{4}`)
)

type mask struct {
	expression *query.Node
	with       string
}

func newMask(rule Rule, budget *query.Budget) (*mask, error) {
	expression, err := query.NewRegexp("", rule.Mask, budget)
	if err != nil {
		return nil, fmt.Errorf("mask: %w", err)
	}
	m := &mask{expression, *cmp.Or(rule.With, new(defaultWith))}
	switch {
	case expression.FindsRaw(""):
		return nil, errors.New("the mask matches empty text: write + in place of *")
	case strings.Contains(rule.Mask, "\b"):
		return nil, errors.New(`the mask has a backspace, which is what \b means between double quotes: use single quotes`)
	case len(m.with) > maxWithBytes:
		return nil, fmt.Errorf("with can have at most %d bytes", maxWithBytes)
	case groupReference.MatchString(m.with) && strings.Contains(rule.Mask, "("):
		return nil, errors.New("with is plain text, and cannot name a group: the whole match is replaced")
	}
	return m, nil
}

// anyOf returns one leaf for some expressions that have been checked, or nil for none.
func anyOf(expressions []string) (*query.Node, error) {
	if len(expressions) == 0 {
		return nil, nil
	}
	either := &resyntax.Regexp{Op: resyntax.OpAlternate}
	for _, text := range expressions {
		tree, err := resyntax.Parse(text, resyntax.Perl)
		if err != nil {
			return nil, err
		}
		either.Sub = append(either.Sub, tree)
	}
	return query.NewRegexp("", either.String(), new(query.Budget))
}

// withBlankEscapes returns text of the same length, with spaces for its escapes, or "" if it has none.
func withBlankEscapes(text string) string {
	if strings.IndexByte(text, '\\') < 0 && strings.IndexByte(text, '\x1b') < 0 {
		return ""
	}
	return escapes.ReplaceAllStringFunc(text, func(escape string) string { return strings.Repeat(" ", len(escape)) })
}

func finds(expression *query.Node, text string) bool {
	if expression.FindsRaw(text) {
		return true
	}
	blanked, decoded := withBlankEscapes(text), withoutEscapes(text)
	return blanked != "" && expression.FindsRaw(blanked) || decoded != "" && expression.FindsRaw(decoded)
}

// masking is the work of the masks on one line.
type masking struct {
	run *Run
	// examined says that suspect and room are set.
	examined, suspect bool
	// room is how many more bytes the line may grow by.
	room int
}

// apply reports whether the mask found anything in r.
func (k *masking) apply(m *mask, r *line.Record) (found bool) {
	if !k.examined {
		k.examined, k.suspect = true, k.run.suspects(r)
		if k.suspect {
			k.room = max(0, min(r.Size()+growthBytes, line.MaxLineBytes-r.Size()-len(r.Fields)*len("_1000")))
			r.Fields = slices.Clone(r.Fields)
		}
	}
	if !k.suspect {
		return false
	}
	before := *r
	if _, whole := r.Field(pushed.TextField); whole {
		before.Fields = slices.Clone(r.Fields)
	}
	inMessage := m.spans(r.Message, nil)
	inPairs := spansOfPairs(r, inMessage)
	found = k.replace(m, &r.Message, inMessage)
	inKey := pushed.HasNullKey(r, func(key string) bool { return finds(m.expression, key) })
	for i := range r.Fields {
		if name := r.Fields[i].Name; name == pushed.SkeletonField || name == pushed.TextField {
			continue
		}
		found = k.replace(m, &r.Fields[i].Value, m.spans(r.Fields[i].Value, inPairs[i])) || found
		if name := r.Fields[i].Name; name != pushed.TimeField && k.replace(m, &name, m.spans(name, nil)) {
			r.Fields[i].Name = ""
			r.Fields[i].Name, inKey = freeName(r, name), true
		}
	}
	if inKey {
		r.Fields = pushed.WithoutHidden(r.Fields)
	} else if found {
		pushed.Rewrite(r, &before)
	}
	return found || inKey
}

// suspects reports whether any mask finds anything in r.
func (run *Run) suspects(r *line.Record) bool {
	masks := func(text string) bool { return finds(run.program.anyMask, text) }
	return masks(r.Message) || slices.ContainsFunc(r.Fields, func(f line.Field) bool {
		return run.masked.answer(f.Value, masks) || run.masked.answer(f.Name, masks) ||
			pushed.IsHidden(f.Name) && pushed.HasNullKey(r, func(key string) bool { return run.masked.answer(key, masks) })
	})
}

// span is the bytes of a text from start up to end.
type span struct{ start, end int }

// spans returns the mask's matches in a text, together with some others. They are in order, and none overlap.
func (m *mask) spans(text string, others []span) (joined []span) {
	if finds(m.expression, text) {
		escaped := placeInText(text, m.expression.RawSpans(withoutEscapes(text)))
		for _, match := range slices.Concat(m.expression.RawSpans(text), m.expression.RawSpans(withBlankEscapes(text)), escaped) {
			others = append(others, span{match[0], match[1]})
		}
	}
	slices.SortFunc(others, func(a, b span) int { return a.start - b.start })
	for _, s := range others {
		if last := len(joined) - 1; last >= 0 && s.start < joined[last].end {
			joined[last].end = max(joined[last].end, s.end)
		} else if s.start < s.end {
			joined = append(joined, s)
		}
	}
	return joined
}

func (k *masking) replace(m *mask, text *string, spans []span) (found bool) {
	if len(spans) == 0 {
		return false
	}
	var masked strings.Builder
	end := 0
	for _, s := range spans {
		with := m.with
		if len(with)-(s.end-s.start) > k.room {
			with = shortestWith
		}
		k.room -= len(with) - (s.end - s.start)
		masked.WriteString((*text)[end:s.start])
		masked.WriteString(with)
		end = s.end
	}
	*text = masked.String() + (*text)[end:]
	return true
}

// freeName numbers a name that r has already, or that no field may have.
func freeName(r *line.Record, wanted string) string {
	name := wanted
	for n := 2; ; n++ {
		if _, taken := r.Field(name); !taken && name != "" && !query.IsReserved(name) {
			return name
		}
		name = wanted + "_" + strconv.Itoa(n)
	}
}
