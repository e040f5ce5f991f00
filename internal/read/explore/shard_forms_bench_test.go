package explore_test

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// queryForm is one way in which people write a query. Its verbs are filled from one line, and if that lacks any, another is tried.
type queryForm struct {
	name  string
	write func(*querySource) string
}

// The kinds of text that a query takes from a line.
var (
	aWord        = regexp.MustCompile(`\b[A-Za-z]{4,20}\b`)
	aShortWord   = regexp.MustCompile(`\b[A-Za-z]{1,3}\b`)
	twoWords     = regexp.MustCompile(`\b[A-Za-z]{2,20} [A-Za-z]{2,20}\b`)
	aName        = regexp.MustCompile(`\b[a-z]+([_.][a-z]+)+\b`)
	aNumber      = regexp.MustCompile(`\b\d{3,9}\b`)
	aShortNumber = regexp.MustCompile(`\b\d{1,2}\b`)
	aFraction    = regexp.MustCompile(`\b\d+\.\d+\b`)
	aClock       = regexp.MustCompile(`\b\d\d:\d\d:\d\d\b`)
	aDate        = regexp.MustCompile(`\b\d{4}-\d\d-\d\d`)
	anAddress    = regexp.MustCompile(`\b\d+\.\d+\.\d+\.\d+\b`)
	anID         = regexp.MustCompile(`\b[0-9a-f]{12,}\b`)
	aUUID        = regexp.MustCompile(`\b[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\b`)
	aPath        = regexp.MustCompile(`(/[\w.-]+){2,}`)
	wordAndValue = regexp.MustCompile(`\b[A-Za-z]{2,}[ =:]+\d+\b`)
	wordAndSign  = regexp.MustCompile(`\b[A-Za-z]{2,}[=:(,]`)
	onlySigns    = regexp.MustCompile(`[!-/:-@\[-^{-~]{2,3}`)
	aMember      = regexp.MustCompile(`"\w+":("[^"\\]{1,30}"|\w+)`)
	aLongStretch = regexp.MustCompile(`\b\w[ -~]{80,180}\w\b`)
	anAccented   = regexp.MustCompile(`\p{Latin}*[À-ÖØ-öø-ɏ]\p{Latin}*`)
	anAlphabetic = regexp.MustCompile(`[\p{Cyrillic}\p{Greek}\p{Arabic}\p{Hebrew}]{3,}`)
	anUnspaced   = regexp.MustCompile(`[\p{Han}\p{Hiragana}\p{Katakana}\p{Hangul}\p{Thai}]{2,4}`)
	aSymbol      = regexp.MustCompile(`[^\x00-\x7f\pL\pM\pN]`)
	digitRuns    = regexp.MustCompile(`\d+`)
)

var queryForms = []queryForm{
	phraseOf("word", aWord), phraseOf("short-word", aShortWord), phraseOf("two-words", twoWords), phraseOf("name", aName),
	phraseOf("number", aNumber), phraseOf("short-number", aShortNumber), phraseOf("fraction", aFraction), phraseOf("clock", aClock),
	phraseOf("date", aDate), phraseOf("address", anAddress), phraseOf("id", anID), phraseOf("uuid", aUUID), phraseOf("path", aPath),
	phraseOf("word-and-value", wordAndValue), phraseOf("word-and-sign", wordAndSign), phraseOf("signs", onlySigns), phraseOf("json", aMember),
	phraseOf("long-phrase", aLongStretch), phraseOf("accented", anAccented), phraseOf("alphabet", anAlphabetic), phraseOf("unspaced", anUnspaced), phraseOf("symbol", aSymbol),

	{"words", func(q *querySource) string { return q.several(4, " ", func() string { return q.phrase(aWord) }) }},
	{"bare-pair", func(q *querySource) string { return q.text(aWord) + "=" + q.text(aNumber) }},
	{"not-word", func(q *querySource) string { return "-" + q.phrase(aWord) }},
	{"not-phrase", func(q *querySource) string { return q.phrase(aWord) + " -" + q.other().phrase(twoWords) }},
	{"not-many", func(q *querySource) string {
		return "level:error " + q.several(6, " ", func() string { return "-" + q.other().phrase(twoWords) })
	}},
	anyOf("or-words", 10, aWord), anyOf("or-phrases", 5, twoWords), anyOf("or-numbers", 20, aNumber), anyOf("or-ids", 50, anID), anyOf("or-uuids", 10, aUUID),

	{"prefix", func(q *querySource) string { return quoted(head(q.text(aWord), 4)) + "*" }},
	{"prefix-number", func(q *querySource) string { return quoted(head(q.text(aNumber), 3)) + "*" }},
	{"prefix-id", func(q *querySource) string { return quoted(head(q.text(anID), 7)) + "*" }},
	{"prefix-address", func(q *querySource) string { return quoted(head(q.text(anAddress), 6)) + "*" }},
	{"prefix-alphabet", func(q *querySource) string { return quoted(head(q.text(anAlphabetic), 3)) + "*" }},
	{"suffix", func(q *querySource) string { return "*" + quoted(tail(q.text(aWord), 4)) }},
	{"inside-word", func(q *querySource) string { return "*" + quoted(tail(head(q.text(aWord), 6), 5)) + "*" }},
	{"inside-number", func(q *querySource) string { return "*" + quoted(tail(q.text(aNumber), 4)) + "*" }},
	{"inside-id", func(q *querySource) string { return "*" + quoted(tail(head(q.text(anID), 10), 8)) + "*" }},
	{"inside-phrase", func(q *querySource) string { return "*" + q.phrase(twoWords) + "*" }},
	{"inside-accented", func(q *querySource) string { return "*" + q.phrase(anAccented) + "*" }},
	{"star-between", func(q *querySource) string { return strings.Replace(q.phrase(twoWords), " ", `"*"`, 1) }},

	expressionOf("re-literal", func(q *querySource) string { return q.text(twoWords) }),
	expressionOf("re-any-case", func(q *querySource) string { return "(?i)" + q.text(aWord) }),
	expressionOf("re-gap", func(q *querySource) string { return q.text(aWord) + ".*" + q.text(aWord) }),
	expressionOf("re-choice", func(q *querySource) string { return q.several(4, "|", func() string { return q.other().text(aWord) }) }),
	expressionOf("re-wide-choice", func(q *querySource) string {
		return q.several(24, "|", func() string { return q.other().text(aNumber) })
	}),
	expressionOf("re-many-ids", func(q *querySource) string { return q.several(24, "|", func() string { return q.other().text(anID) }) }),
	expressionOf("re-many-words", func(q *querySource) string {
		return q.several(24, "|", func() string { return strings.ReplaceAll(q.other().text(twoWords), " ", " not ") })
	}),
	expressionOf("re-optional", func(q *querySource) string { return strings.Replace(q.text(twoWords), " ", `s?\s+`, 1) }),
	expressionOf("re-edges", func(q *querySource) string { return `\b` + q.text(aWord) + `\b` }),
	expressionOf("re-start", func(q *querySource) string { return "^" + regexp.QuoteMeta(head(q.line.Message, 6)) }),
	expressionOf("re-digits", func(q *querySource) string { return digitRuns.ReplaceAllString(q.text(wordAndValue), `\d+`) }),
	expressionOf("re-path", func(q *querySource) string {
		return digitRuns.ReplaceAllString(regexp.QuoteMeta(q.text(aPath)), `[0-9]+`)
	}),
	expressionOf("re-script", func(q *querySource) string { return q.text(anAlphabetic) + "|" + q.other().text(anAccented) }),
	expressionOf("re-classes", func(q *querySource) string {
		return fmt.Sprintf(pick(q, []string{`[\w.]+@\w{%d,}\.com`, `\b\d{1%d}\b`, `[A-Z]{%d}-\d+`, `\d{%d}ms`}), 2+q.IntN(5))
	}),

	filterOf("field-exact", func(_ *querySource, v string) string { return ":=" + quoted(v) }),
	filterOf("field-whole", func(_ *querySource, v string) string { return "==" + quoted(v) }),
	filterOf("field-text", func(_ *querySource, v string) string { return ":" + quoted(v) }),
	filterOf("field-other", func(_ *querySource, v string) string { return "!=" + quoted(v) }),
	filterOf("field-present", func(*querySource, string) string { return ":*" }),
	filterOf("field-prefix", func(_ *querySource, v string) string { return ":" + quoted(head(v, 4)) + "*" }),
	filterOf("field-inside", func(_ *querySource, v string) string { return ":*" + quoted(tail(head(v, 7), 5)) + "*" }),
	filterOf("field-stars", func(_ *querySource, v string) string { return "==" + quoted(head(v, 2)) + "*" + quoted(tail(v, 2)) }),
	filterOf("field-re", func(_ *querySource, v string) string { return ":" + slashed("^"+regexp.QuoteMeta(head(v, 4))+".*") }),
	{"field-compare", func(q *querySource) string { return q.filter(isNumber, ":>=%[1]s") }},
	{"field-range", func(q *querySource) string { return q.filter(isNumber, ":[%[1]s TO %[1]s0]") }},
	{"field-number", func(q *querySource) string { return q.filter(isNumber, ":%[1]s") }},
	{"field-network", func(q *querySource) string { return q.filter(isAddress, ":%[1]s/24") }},
	{"field-list", func(q *querySource) string {
		name := q.field(isShort).Name
		return quoted(name) + ":(" + q.several(20, " OR ", func() string { return quoted(q.otherValueOf(name)) }) + ")"
	}},
	{"array-element", func(q *querySource) string { name, _, value := q.member(); return quoted(name) + ":" + quoted(value) }},
	{"array-name", func(q *querySource) string { name, member, _ := q.member(); return quoted(name) + ":" + quoted(member) }},
	{"array-member", func(q *querySource) string {
		name, member, value := q.member()
		return quoted(name+"."+member) + ":" + quoted(value)
	}},
	{"array-compare", func(q *querySource) string {
		name, member, _ := q.member()
		return quoted(name+"."+member) + ":>" + strconv.Itoa(q.IntN(1000))
	}},
}

func phraseOf(name string, kind *regexp.Regexp) queryForm {
	return queryForm{name, func(q *querySource) string { return q.phrase(kind) }}
}

func anyOf(name string, count int, kind *regexp.Regexp) queryForm {
	return queryForm{name, func(q *querySource) string {
		return q.several(count, " OR ", func() string { return q.other().phrase(kind) })
	}}
}

func expressionOf(name string, write func(*querySource) string) queryForm {
	return queryForm{name, func(q *querySource) string { return slashed(write(q)) }}
}

func filterOf(name string, write func(q *querySource, value string) string) queryForm {
	return queryForm{name, func(q *querySource) string {
		f := q.field(isShort)
		return quoted(f.Name) + write(q, f.Value)
	}}
}

// querySource takes the parts of queries from lines.
type querySource struct {
	*rand.Rand
	lines []line.Record
	line  *line.Record
	// lacking says that the line did not have something that was asked of it.
	lacking bool
}

// sampleLines returns some lines from all over the range.
func (s *benchShard) sampleLines() (sample []line.Record) {
	for from := shardEnd.Add(-jobRange); from.Before(shardEnd); from = from.Add(3 * time.Minute) {
		for batch := range s.generated(from, from.Add(2*time.Second)) {
			for _, r := range batch.Records {
				sample = append(sample, cloneRecord(r))
			}
		}
	}
	return sample
}

func newQuerySource(lines []line.Record, form string) *querySource {
	return &querySource{Rand: rand.New(rand.NewPCG(*shardSeed, uint64(crc32.ChecksumIEEE([]byte(form))))), lines: lines}
}

// draw returns "" if it finds no line that has all that the form needs.
func (q *querySource) draw(form queryForm) string {
	for range 300 {
		q.lacking = false
		text := form.write(q.other())
		if _, err := syntax.Parse(text); err == nil && !q.lacking {
			return text
		}
	}
	return ""
}

func pick[T any](q *querySource, list []T) (one T) {
	if len(list) == 0 {
		q.lacking = true
		return one
	}
	return list[q.IntN(len(list))]
}

func (q *querySource) other() *querySource {
	q.line = &q.lines[q.IntN(len(q.lines))]
	return q
}

// text mostly comes from the message.
func (q *querySource) text(kind *regexp.Regexp) string {
	v := q.line.Message
	if q.IntN(4) == 0 {
		v = pick(q, q.line.Fields).Value
	}
	return pick(q, kind.FindAllString(head(v, 1000), -1))
}

func (q *querySource) phrase(kind *regexp.Regexp) string { return quoted(q.text(kind)) }

// several joins some parts, each of which has a few tries.
func (q *querySource) several(count int, between string, part func() string) string {
	parts := make([]string, count)
	for i := 0; i < count && !q.lacking; i++ {
		for range 20 {
			q.lacking = false
			if parts[i] = part(); !q.lacking {
				break
			}
		}
	}
	return strings.Join(parts, between)
}

func (q *querySource) field(fits func(value string) bool) line.Field {
	return pick(q, slices.DeleteFunc(slices.Clone(q.line.Fields), func(f line.Field) bool { return f.Name == "level" || !fits(f.Value) }))
}

func (q *querySource) filter(fits func(value string) bool, format string) string {
	f := q.field(fits)
	return quoted(f.Name) + fmt.Sprintf(format, f.Value)
}

func (q *querySource) otherValueOf(name string) string {
	return pick(q, slices.DeleteFunc(slices.Clone(q.other().line.Fields), func(f line.Field) bool { return f.Name != name })).Value
}

// member returns the name of a field that has an array of objects, and one member of those.
func (q *querySource) member() (field, member, value string) {
	f := q.field(func(v string) bool { return strings.HasPrefix(v, "[{") })
	member, value, _ = strings.Cut(pick(q, aMember.FindAllString(f.Value, -1)), ":")
	return cmp.Or(f.Name, "none"), strings.Trim(member, `"`), strings.Trim(value, `"`)
}

func isShort(v string) bool   { return v != "" && len(v) <= 100 }
func isNumber(v string) bool  { return v != "" && strings.Trim(v, "0123456789") == "" }
func isAddress(v string) bool { return v != "" && anAddress.FindString(v) == v }

func quoted(text string) string { return "$" + strconv.Quote(text) }

func slashed(expr string) string { return "/" + strings.ReplaceAll(expr, "/", `\/`) + "/" }

func head(s string, characters int) string { return fmt.Sprintf("%.*s", characters, s) }

func tail(s string, characters int) string {
	runes := []rune(s)
	return string(runes[max(0, len(runes)-characters):])
}
