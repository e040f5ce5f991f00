package rules

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// A line often says a thing twice: in its message, and in a field that was read from there. What a mask covers in one
// copy, it covers in the others. A shipper may have done the reading, so copies are known by their text, whatever the layout.

// cover is all that one mask hides in a line.
type cover struct {
	message []span
	fields  [][]span
	// names has what is covered of the fields' names, as copies of the message's text.
	names map[string][]span

	// copies are the fields that are covered only as copies of the message's text.
	copies []int

	// unplaced, unless it is nil, says of each field whether it was read from the message at no known place.
	unplaced []bool
	// values are those that the message may have too.
	values []value
	// mentions has those values with their names, for a removal.
	mentions map[mention]bool
	// selectors are the fields by which the rules select lines.
	selectors query.Fields
	// steps is what is left for the search for copies.
	steps int
}

// The search for copies may take leastSteps, and stepsPerByte for each byte of the line. Only a line that repeats
// itself without end needs more. Then whatever may be a copy is masked.
const leastSteps, stepsPerByte = 1 << 22, 64

// copiedFields are those that ingest fills from a field of another name.
var copiedFields = []string{"host", "service", "service_name", "trace_id", "span_id", unpack.LevelField, unpack.LevelOriginal}

// spansApart finds no match across the end of a text's head.
func (m *mask) spansApart(text string, headBytes int) []span {
	if headBytes == 0 {
		return m.spans(text)
	}
	spans := m.spans(text[:headBytes])
	for _, s := range m.spans(text[headBytes:]) {
		spans = append(spans, span{Start: headBytes + s.Start, End: headBytes + s.End})
	}
	return spans
}

func (k *masking) cover(m *mask, r *line.Record, headBytes int) *cover {
	c := &cover{message: m.spansApart(r.Message, headBytes), fields: make([][]span, len(r.Fields)), selectors: k.run.program.named, steps: leastSteps + stepsPerByte*r.Size()}
	if inArrays := c.coverObjectsInArrays(m, r.Fields); inArrays || k.run.mayHoldMembers(r.Message) {
		c.message = append(c.message, m.spansOfMembers(r.Message, headBytes)...)
	}
	var hit []value
	var alone, paired [][]span // for each of hit
	for v := range valuesOf(r) {
		if a, p := m.spans(v.text), m.spansAsPair(&v); len(a)+len(p) > 0 {
			hit, alone, paired = append(hit, v), append(alone, a), append(paired, joined(slices.Concat(a, p)))
			c.add(&v, paired[len(paired)-1])
		}
	}
	c.coverQuotedObjects(m, r.Fields)
	c.coverPaddedNames(m, r)
	c.coverExtraLines(m, r.Fields, k.run.beyond)
	if len(hit)+len(c.message) == 0 {
		joinAll(c.fields)
		return c
	}
	views := viewsOf(r.Message)
	for view := views; view != nil && len(hit) > 0; view = view.from {
		c.spreadToMessage(view, hit, alone, paired)
	}
	c.message = joined(c.message)
	if len(c.message) > 0 {
		if !k.knowsOrigins && len(r.Fields) > 0 {
			k.knowsOrigins = true
			k.readOrigins(r)
		}
		for i, spans := range c.fields {
			if len(spans) == 0 {
				c.copies = append(c.copies, i)
			}
		}
		c.values = mayBeIn(views, r)
		c.spreadFromOrigins(r, k.origins)
		c.spreadToFields(views)
		c.copies = slices.DeleteFunc(c.copies, func(i int) bool { return len(c.fields[i]) == 0 })
		c.spreadToNames(m, views)
		c.spreadToKeys(m, views, r.Fields, k.origins)
	}
	c.spreadToHexIDs(r.Fields, views)
	c.spreadToCopiedFields(r.Fields)
	return c
}

// mayBeIn returns those of a line's values that start with a word of its message, and a few more.
func mayBeIn(views *view, r *line.Record) (values []value) {
	hasWord := make([]bool, max(2*len(r.Message), r.Size()/8)+1)
	slot := func(word string) *bool { return &hasWord[xxh3.HashString(word)%uint64(len(hasWord))] }
	for view := views; view != nil; view = view.from {
		for rest := view.text; rest != ""; {
			word := endsWord.firstToken(rest)
			*slot(word), rest = true, rest[len(word):]
		}
	}
	for v := range valuesOf(r) {
		if v.start == 0 || *slot(endsWord.firstToken(v.text)) {
			values = append(values, v)
		}
	}
	return values
}

func (c *cover) add(v *value, spans []span) {
	c.fields[v.field] = append(c.fields[v.field], v.inField(spans)...)
}

// spreadToMessage covers the copies of some values. A value that is masked for its name is covered only after that name.
func (c *cover) spreadToMessage(view *view, values []value, alone, paired [][]span) {
	covered := map[mention][]span{}
	for i, v := range values {
		covered[mention{text: v.text}] = alone[i]
		covered[mentionOf(&v)] = joined(append(covered[mentionOf(&v)], paired[i]...))
	}
	var spans []span
	c.eachMention(view.text, values, func(at span, m mention, _ bool) {
		inValue, named := covered[m]
		if !named {
			inValue = covered[mention{text: m.text}]
		}
		for _, s := range inValue {
			spans = append(spans, span{Start: at.Start + s.Start, End: at.Start + s.End})
		}
		c.steps -= spanSteps * len(inValue)
	})
	if c.steps < 0 {
		spans = []span{{End: len(view.text)}}
	}
	c.message = append(c.message, view.toText(joined(spans))...)
}

// spanSteps is what a span costs, which bounds their memory.
const spanSteps = 16

// spreadToFields covers in each value what is covered where the message has it after its name.
// If the message has no such place, any place counts that is not another name's, as in an access log.
// A shipper may have read the value from there. If the gateway surely did, even a piece of a word counts.
func (c *cover) spreadToFields(views *view) {
	named, unnamed, pieces, anywhere := map[mention][]span{}, map[string][]span{}, map[string][]span{}, map[string][]span{}
	for view := views; view != nil; view = view.from {
		spans := view.fromText(c.message)
		c.eachMention(view.text, c.values, func(at span, m mention, isPair bool) {
			covered := within(spans, at)
			isWhole := standsAlone(view.text, at)
			if m.name != "" && (isWhole || len(covered) > 0) {
				named[m] = append(named[m], covered...)
			}
			if !isPair && isWhole {
				unnamed[m.text] = append(unnamed[m.text], covered...)
			} else if !isPair {
				pieces[m.text] = append(pieces[m.text], covered...)
			}
			if c.unplaced != nil {
				anywhere[m.text] = append(anywhere[m.text], covered...)
			}
			c.steps -= spanSteps * len(covered)
		})
	}
	joinEach(named)
	joinEach(unnamed)
	joinEach(pieces)
	joinEach(anywhere)
	for _, v := range c.values {
		spans, isNamed := named[mentionOf(&v)]
		if c.steps < 0 {
			spans = []span{{End: len(v.text)}}
		} else if !isNamed && c.unplaced != nil && c.unplaced[v.field] {
			spans = anywhere[v.text]
		} else if !isNamed && !isCommonplace(&v) && !c.describesSender(v.name) {
			spans = unnamed[v.text]
			if len(pieces[v.text]) > 0 && mayBeSecret(&v) {
				spans = joined(slices.Concat(spans, pieces[v.text]))
			}
		}
		c.add(&v, spans)
	}
}

// standsAlone reports whether a part of a text is no piece of a longer name, address or path.
func standsAlone(text string, at span) bool {
	after := strings.TrimLeft(text[at.End:min(at.End+len("... "), len(text))], ".?!")
	return (at.Start == 0 || endsToken[text[at.Start-1]] || endsToken[text[at.Start]]) && (after == "" || endsToken[after[0]] || endsToken[text[at.End-1]])
}

// mayBeSecret reports whether a value is a copy even of a piece of a path or an address. Those have hosts, regions and versions by chance.
func mayBeSecret(v *value) bool {
	const leastBytes = 6
	return len(v.text) >= leastBytes && secretName.MatchString(v.name)
}

var secretName = regexp.MustCompile(`(?i)token|secret|passw|credential|session|signature|(?:key|code|pin|otp|auth)$`)

func joinAll(spans [][]span) {
	for i := range spans {
		spans[i] = joined(spans[i])
	}
}

func joinEach[K comparable](spans map[K][]span) {
	for key := range spans {
		spans[key] = joined(spans[key])
	}
}

// isCommonplace reports whether a value is a level or a small number, which may stand in any text by chance.
func isCommonplace(v *value) bool {
	return v.name == unpack.LevelField || v.name == unpack.LevelOriginal || len(v.text) <= 3 && strings.Trim(v.text, "0123456789-") == ""
}

// senderFields say where a line comes from. Their values are ordinary words, which may stand in masked text by chance.
var senderFields = append([]string{"app", "job", "component", "namespace", "container", "env", "environment", "stream", "tenant", "logger"}, serviceFields...)

// serviceFields are "service" and those from which ingest fills it.
var serviceFields = []string{"service", "service.name", "service_name", "serviceName", "ServiceName"}

// describesSender reports whether a field is taken for a copy only where the message names it, or where it was read from.
func (c *cover) describesSender(name string) bool {
	_, isLabel := pushed.LabelIn(name) // It follows the field that it copies.
	return isLabel || slices.Contains(senderFields, strings.TrimSuffix(name, line.SecondSuffix))
}

// isSelector reports whether a rule selects lines by a field, whose name must then stay.
func (c *cover) isSelector(name string) bool { return slices.Contains(c.selectors.Names, name) }

// spreadToCopiedFields also joins each field's spans.
func (c *cover) spreadToCopiedFields(fields []line.Field) {
	for i, f := range fields {
		if name := strings.TrimSuffix(f.Name, line.SecondSuffix); slices.Contains(copiedFields, name) {
			for from, other := range fields {
				if from != i && other.Value == f.Value && mayFill(other.Name, name) {
					c.fields[i] = append(c.fields[i], c.fields[from]...)
				}
			}
		}
		c.fields[i] = joined(c.fields[i])
	}
}

// mayFill reports whether ingest may have filled one of the copiedFields from another. IDs are not equal by chance.
func mayFill(from, copied string) bool {
	from = strings.TrimSuffix(strings.TrimSuffix(from, line.SecondSuffix), "_original")
	switch copied {
	case "service", "service_name":
		return slices.Contains(serviceFields, from)
	case "host":
		return strings.Contains(strings.ToLower(from), "host") || from == "k8s.node.name"
	case unpack.LevelField, unpack.LevelOriginal:
		return slices.Contains(unpack.BaseLevelNames, from) || slices.Contains(unpack.LaterLevelNames, from)
	}
	return true
}

// mention is a value's text, with the last word of the name before it, if any.
type mention struct{ name, text string }

func mentionOf(v *value) mention {
	return mention{lastWord(v.name), v.text}
}

// eachMention visits each place where a text has one of the values, other than inside a word. isPair says that its name is surely a key.
func (c *cover) eachMention(text string, values []value, visit func(at span, m mention, isPair bool)) {
	isValue, lengths := map[string]bool{}, map[string][]int{} // the latter by first token
	for _, v := range values {
		if token := endsWord.firstToken(v.text); !isValue[v.text] && !slices.Contains(lengths[token], len(v.text)) {
			lengths[token] = append(lengths[token], len(v.text))
		}
		isValue[v.text] = true
	}
	for start := 0; start < len(text) && c.steps >= 0; {
		token := endsWord.firstToken(text[start:])
		for _, length := range lengths[token] {
			end := start + length
			c.steps--
			if end > len(text) || end < len(text) && !endsWord[text[end]] && !endsWord[text[end-1]] {
				continue
			}
			c.steps -= length / hashedPerStep
			if isValue[text[start:end]] {
				name, isPair := nameBefore(text[:start])
				visit(span{Start: start, End: end}, mention{name, text[start:end]}, isPair)
			}
		}
		start += len(token)
	}
}

const hashedPerStep = 256

// nameBefore returns the last word of the name whose value would follow a text, or "".
func nameBefore(text string) (name string, isPair bool) {
	text = strings.TrimRight(text[max(0, len(text)-2*unpack.MaxNameBytes):], `"'\`)
	text = strings.TrimRight(text, blanks)
	if !strings.HasSuffix(text, "=") && !strings.HasSuffix(text, ":") {
		return "", false
	}
	name = lastWord(strings.TrimRight(text[:len(text)-1], blanks+`"'\`))
	return name, name != "" && (strings.HasSuffix(text, "=") || strings.HasSuffix(text, `":`))
}

// lastWord leaves out the endings that ingest gives to a name that is reserved or taken.
func lastWord(name string) string {
	name = strings.TrimSuffix(strings.TrimSuffix(name, line.SecondSuffix), "_original")
	return name[len(strings.TrimRightFunc(name, func(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) })):]
}
