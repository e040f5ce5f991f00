package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Some forms have two readings, and Parse takes the one that their writer seldom means. Stored queries rely on that
// reading, so Parse keeps it. A new query is refused instead. See journal/queries/ambiguous-queries.md.

// ambiguity is one such form, with an edit that spells its likely meaning, and one that spells how Parse reads it.
type ambiguity struct {
	meant, read edit
	message     string
}

const (
	stuckMessage     = "Unquoted text after quotes and a wildcard starts another term. Quote it too, or put a space before it."
	lateQuoteMessage = "Quotes after unquoted text and a wildcard are searched for as text. Quote each part."
	backslashMessage = "Outside quotes, a backslash before a sign may be an escape or text. Put the text in quotes, where signs need no escapes."
	objectMessage    = "A JSON record is stored as fields, so its text would miss it. Search by field, and name a nested one in full, as in user.id. To find JSON inside a message, put it in quotes."
)

// noteAmbiguity takes the form's place, and its two spellings.
func (p *parser) noteAmbiguity(start, length int, meant, read, message string) {
	if last := len(p.ambiguities) - 1; last < 0 || p.ambiguities[last].meant.End <= start {
		at := query.Span{Start: start, End: start + length}
		p.ambiguities = append(p.ambiguities, ambiguity{edit{at, meant}, edit{at, read}, message})
	}
}

// quotePieces spells a value with its text in quotes.
func quotePieces(pieces []query.Piece) string {
	var quoted strings.Builder
	for _, piece := range pieces {
		if piece.Wildcard != 0 {
			quoted.WriteByte(piece.Wildcard)
		} else {
			quoted.WriteString(query.Quote(piece.Text))
		}
	}
	return quoted.String()
}

// noteStuckText notes any text that comes next, after the last wildcard of a quoted value, as the 0 in host:"w-1"*0.
func (p *parser) noteStuckText(field string) {
	if endsTerm(p.rest()) {
		return
	}
	ahead := parser{src: p.rest()[:min(len(p.rest()), maxHabitLength)]}
	word := ahead.takeWord()
	meant := word
	if len(word) < maxHabitLength && !strings.ContainsAny(word, "\"'`“„‘") {
		meant = quotePieces(splitWildcards(word, query.IsFilterField(field)))
	}
	p.noteAmbiguity(p.at, len(word), meant, " "+word, stuckMessage)
}

var textBeforeQuotes = regexp.MustCompile(`^([^"]*\*)"[^"]+"`)

// noteTextBeforeQuotes is the same for the unquoted word that was just read as pieces, from an offset, as in web*"-prod".
func (p *parser) noteTextBeforeQuotes(start int, pieces []query.Piece) {
	word := p.src[start:p.at]
	if !strings.Contains(word, `*"`) {
		return
	}
	if found := textBeforeQuotes.FindStringSubmatch(p.src[start:min(len(p.src), start+maxLookAhead)]); found != nil {
		p.noteAmbiguity(start, len(word), quotePieces(splitWildcards(found[1], false))+word[len(found[1]):], quotePieces(pieces), lateQuoteMessage)
	}
}

// escapedSigns are those that Lucene's or grep's users put a backslash before.
const escapedSigns = `+-=&|><!(){}[]^"~*?:\/.@,#; `

var escapedName = regexp.MustCompile(`^(?:[^\\]|\\[-+./()\[\]^])+$`)

// noteEscapedName judges the name of the filter that comes next, as in x\-id:5.
func (p *parser) noteEscapedName(h head) {
	if !h.quoted && strings.Contains(h.name, `\`) && escapedName.MatchString(h.name) {
		p.noteAmbiguity(p.at, h.nameLength, spellName(strings.ReplaceAll(h.name, `\`, "")), h.name, backslashMessage)
	}
}

var driveLetter = regexp.MustCompile(`^\pL:\\(?:[^\\]|$)`)

// noteEscapes judges the unquoted word that was just read as pieces, from an offset. It is ambiguous
// if each of its backslashes could be an escape, as in web\-17. In C:\temp\* one cannot, so that is a path.
func (p *parser) noteEscapes(start int, pieces []query.Piece) {
	if word := p.src[start:p.at]; !strings.Contains(word, `\`) || driveLetter.MatchString(word) {
		return
	}
	var meant []query.Piece
	var text []byte
	end := start
	for ; end < p.at || end < min(len(p.src), p.at+maxHabitLength) && !endsTerm(p.src[end:end+1]); end++ { // An escaped space or ")" goes on with the word.
		switch c := p.src[end]; {
		case c == '*':
			meant, text = appendPiece(appendPiece(meant, query.Piece{Text: string(text)}), query.Piece{Wildcard: c}), nil
		case c != '\\':
			text = append(text, c)
		case end+1 < len(p.src) && strings.IndexByte(escapedSigns, p.src[end+1]) >= 0:
			end++
			text = append(text, p.src[end])
		default:
			return
		}
	}
	meant = appendPiece(meant, query.Piece{Text: string(text)})
	p.noteAmbiguity(start, end-start, quotePieces(meant), quotePieces(pieces)+p.src[p.at:end], backslashMessage)
}

var (
	objectStart = regexp.MustCompile(`^\{\s*"[^"]*"\s*:`)
	// memberInObject has the comma or brace that no filter has.
	memberInObject = regexp.MustCompile(`(?s)^"(?:[^"\\]|\\.)+":\s*(?:(?:"(?:[^"\\]|\\.)*"|[\w.+-]+)(?:\}|,(?:[\s"]|$))|\{\s*"[^"]*"\s*:)`)
)

// noteObject notes a JSON object that comes next as a value of field, or some members of one.
func (p *parser) noteObject(field string) {
	text := p.rest()[:min(len(p.rest()), maxOfferedLength)]
	switch start := strings.TrimLeft(text[:min(len(text), maxHabitLength)], "*"); {
	case field == query.MessageField || !strings.HasPrefix(start, "{") && !strings.HasPrefix(start, `"`):
	case memberInObject.MatchString(start):
		p.noteAmbiguity(p.at, 1, text[:1], text[:1], objectMessage)
	case objectStart.MatchString(start):
		j := scan.NewJSON(text, new(scan.Arena))
		filters := filtersOfMembers(&j, field, 0)
		if rest, sound := j.Rest(); sound && filters != nil {
			object := text[:len(text)-len(rest)]
			p.noteAmbiguity(p.at, len(object), "("+strings.Join(filters, " ")+" OR "+query.Quote(object)+")", query.Quote(object), objectMessage)
		} else {
			p.noteAmbiguity(p.at, 1, text[:1], text[:1], objectMessage)
		}
	}
}

// filtersOfMembers spells a filter for each field that ingest would make of an object, arrays aside.
func filtersOfMembers(j *scan.JSON, prefix string, depth int) (filters []string) {
	const deepest = 8
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		name := strings.TrimPrefix(prefix+"."+j.Key(), ".")
		switch first := j.Peek(); {
		case first == '[' || first == 'n' || depth == deepest || len(name) > maxHabitLength:
			j.Raw()
		case first == '{':
			filters = append(filters, filtersOfMembers(j, name, depth+1)...)
		case slices.Contains([]string{"time", "@timestamp", "timestamp", "ts"}, name):
			j.Raw()
		case slices.Contains([]string{"message", "msg", "log"}, name):
			filters = append(filters, query.Quote(j.Text()))
		default:
			filters = append(filters, spellName(name)+":"+query.Quote(j.Text()))
		}
	}
	return filters
}

// RefuseAmbiguous is for a query that someone has just written, whatever it is for.
func (q *Query) RefuseAmbiguous() error {
	if len(q.ambiguities) == 0 {
		return nil
	}
	var edits []edit
	for _, a := range q.ambiguities {
		edits = append(edits, a.meant)
	}
	first := q.ambiguities[0]
	return withQuotesOffered(q.errorAt(first.meant.Start, "%s", strings.TrimSuffix(SpellHint(q.hint(first.message, edits)), ".")), q.Source)
}

// Unambiguous respells a stored query so that it passes RefuseAmbiguous, and means what it did. Any other text is returned as it is.
func Unambiguous(stored string) string {
	if !strings.ContainsAny(stored, `\"*?|`) {
		return stored
	}
	q, err := Parse(stored)
	if err != nil || len(q.ambiguities) == 0 {
		return stored
	}
	var edits []edit
	for _, a := range q.ambiguities {
		edits = append(edits, a.read)
	}
	meaning := q.String()
	respelled, err := firstThat(func(other *Query) bool { return len(other.ambiguities) == 0 && other.String() == meaning }, applyEdits(stored, edits), meaning)
	if err != nil {
		return stored
	}
	return respelled
}
