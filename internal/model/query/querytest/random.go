package querytest

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/shardlight/shardlight/internal/model/line"
)

// FieldNames are the names of the fields in random records.
var FieldNames = []string{"level", "host", "a", "a.b", "é"}

// Pieces are glued together at random, to land on every edge of the rules.
var (
	asciiPieces = []string{
		" ", " ", " ", " ", "-", "-", ".", "_", ":", "/", "=", "\n", "\x00", "[", "]", "?", "%", "#", `\`,
		"0", "1", "7", "00", "88", "007", "500", "4123", "41234", "123456", "12345678", "1e3", "999999999999999999", "18446744073709551616",
		"order", "Order", "ERROR", "error", "timeout", "ms", "k", "s", "m", "n", "x", "a", "e", "i", "I", "face", "deadbeef",
		"88-4123", "web17", "web-17", "a1b2", "A1b2", "x9k2s7", "9f86d081", "9F86D081", "9f86D081", "4bf92f3577b34da6a3ce929d0e0e4736",
		"123e4567-e89b-12d3-a456-426614174000", "ABCDEFAB-FACE-12D3-0456-426614174000", "abcdefab-face-1234-beef-abcdefabcdef",
		strings.Repeat("long ", 55), strings.Repeat("1 ", 30),
	}
	otherPieces = []string{
		"%2F", "%2f", "%22", "#012", "#018", `\n`, `\T`, "\x1b", "\x1b[", "\x1b[31m", "\x1b[0;1M", "\xff", "\ufffd", "\xe2\x84", "\xaa",
		"\u212a", "\u017f", "é", "É", "e\u0301", "\u0301", "\u0323", "\u0307", "ệ", "ß", "İ", "ı", "ᾳ", "ι", "Σ", "ς", "\u037e",
		"Заказ", "заказ-1", "й", "٣", "خطأ", "שָׁ", "त्रुटि", "荷", "物", "が", "か", "サーバー", "ｶﾞ", "결제", "을", "으", "\u11af",
		"น้ำ", "ไ", "ລາວ", "ខ្មែរ", "မြန်", "བོད་", "⚠\ufe0f", "⚠", "\ufe0f", "1\ufe0f\u20e3", " 1\ufe0f2", "\u200d", "✅",
	}
	typedValues = []string{
		"0", "1", "-1", "+1", "1.0", "01", "1.5", "500", "5e2", "503", "500ms", "0.5s", "1h30m", "90m", "7µs", "-1s",
		"10.1.2.3", "10.200.0.9", "110.1.2.3", "172.10.1.2", "::ffff:10.1.2.3", "fe80::1", "FE80:0::1%eth0", "10.1.2.3:80",
	}
	expressions = []string{
		`5\d\d`, `^\d+$`, `\d-\d{4}\b`, `^$`, `(?i)error`, `\bms`, `\B1`, `[a-f]{4}`, `(?m)^\d`, `(?m)\d$`, `1.*2.*3`, `(?s)^.{3}$`,
		`[^0-9]$`, `\pL\d`, `(?i)k\d`, `0|x`, `^(\d\d)+\D`, `[01][0-9]{12}[23]`, `\x{fffd}`, `x*`, ` 1\D`, `^1\D`, `-4\d{3}\D`, `\.1\d{1,2}\D`, `[0-7a].{9}[89]$`,
	}
)

// Random draws values, records and queries.
type Random struct{ *rand.Rand }

// NewRandom returns the Random of a seed.
func NewRandom(seed uint64) Random { return Random{rand.New(rand.NewPCG(seed, 0))} }

func (r Random) pick(list ...string) string { return list[r.IntN(len(list))] }

// Letters returns n bytes of an alphabet.
func (r Random) Letters(alphabet string, n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = alphabet[r.IntN(len(alphabet))]
	}
	return string(b)
}

// shape returns an expression that matches text, and others much like it.
func (r Random) shape(text string) string {
	var b strings.Builder
	for _, c := range text {
		literal := strings.ReplaceAll(regexp.QuoteMeta(string(c)), "/", `\/`)
		switch {
		case '0' <= c && c <= '9':
			b.WriteString(r.pick(literal, literal, `\d`, `\d`, `\d+`, `[0-4]`, `\w*`))
		case c == '\x1b':
			b.WriteString(`.?`) // In an alternation, ESC may become part of a class.
		case r.IntN(8) == 0:
			b.WriteString(r.pick(`.`, `\D`, `.*`, `\b`+literal, literal+"?"))
		default:
			b.WriteString(literal)
		}
	}
	return b.String()
}

func (r Random) text() string {
	var b strings.Builder
	unusual := r.IntN(2) == 0
	for range r.IntN(7) {
		if unusual && r.IntN(2) == 0 {
			b.WriteString(r.pick(otherPieces...))
		} else {
			b.WriteString(r.pick(asciiPieces...))
		}
	}
	return b.String()
}

// Value returns text, a number, a duration, an address or a JSON array.
func (r Random) Value() string {
	switch r.IntN(8) {
	case 0:
		return r.pick(typedValues...)
	case 1:
		return r.array(2)
	}
	return r.text()
}

func (r Random) array(depth int) string {
	elements := make([]string, r.IntN(4))
	for i := range elements {
		text, _ := json.Marshal(r.pick(r.text(), r.text(), r.pick(typedValues...)))
		elements[i] = r.pick(string(text), string(text), r.pick("1", "-1", "5e2", "null", `"\u00e9\/\ud83d\ude00\ud83d"`))
		if depth > 0 && r.IntN(5) == 0 {
			elements[i] = r.array(depth - 1)
		}
		for r.IntN(3) == 0 {
			elements[i] = `{"` + r.pick("b", "b", "c", "b.c", "bc") + `":` + elements[i] + `}`
		}
	}
	return "[" + strings.Join(elements, r.pick(",", ", ")) + "]"
}

// Vary changes some digits, as another line from the same statement would.
func (r Random) Vary(s string) string {
	b := []byte(s)
	for i, c := range b {
		if '0' <= c && c <= '9' && r.IntN(6) == 0 {
			b[i] = byte('0' + r.IntN(10))
		}
	}
	return string(b)
}

// Record returns a record, with no time, that is made of values like these.
func (r Random) Record(values []string) line.Record {
	record := line.Record{Message: r.Vary(r.pick(values...))}
	for _, name := range FieldNames {
		if r.IntN(3) == 0 {
			record.Fields = append(record.Fields, line.Field{Name: name, Value: r.Vary(r.pick(values...))})
		}
	}
	return record
}

// Query returns a query that is likely to match some of values, nested up to depth.
// Its expressions may together pass the limit on their cost.
func (r Random) Query(values []string, depth int) Query {
	if depth == 0 || r.IntN(2) == 0 {
		return r.Term(values)
	}
	a, b := r.Query(values, depth-1), r.Query(values, depth-1)
	return []Query{And(a, b), Or(a, b), Not(a), And(a, Not(b))}[r.IntN(4)]
}

// part returns text that is much like some of whole.
func (r Random) part(whole string) string {
	units := strings.Split(whole, "")
	start := r.IntN(len(units) + 1)
	text := strings.Join(units[start:min(len(units), start+1+r.IntN(14))], "")
	text = r.pick(text, text, text, whole, strings.ToUpper(text), norm.NFD.String(text), norm.NFC.String(text),
		r.pick(asciiPieces...), r.pick(otherPieces...))
	if isWildcard(text) || fold(text) == "" {
		return "x"
	}
	return text
}

// withWildcards puts a wildcard or two in place of some of text.
func (r Random) withWildcards(text string, wildcards ...string) (pieces []string) {
	units := strings.Split(text, "")
	for range 1 + r.IntN(2) {
		cut := r.IntN(len(units) + 1)
		pieces = append(pieces, strings.Join(units[:cut], ""), r.pick(wildcards...))
		units = units[min(cut+1, len(units)):]
	}
	pieces = append(pieces, strings.Join(units, ""))
	pieces = slices.DeleteFunc(pieces, func(p string) bool { return fold(p) == "" })
	if !slices.ContainsFunc(pieces, func(p string) bool { return p != "*" }) {
		return []string{"x"} // a star alone asks whether a field is present
	}
	return pieces
}

// Term returns a query of one term.
func (r Random) Term(values []string) Query {
	named := r.pick(r.pick(FieldNames...), r.pick(FieldNames...), r.pick("message", "a.b.c", "host.b", "message.b", "none"))
	field := r.pick("", named)
	whole := r.pick(values...)
	if elements, _ := elementsOf(whole); len(elements) > 0 && r.IntN(4) > 0 {
		whole = elements[r.IntN(len(elements))].text
	}
	whole = r.pick(whole, r.Vary(whole))
	text := r.part(whole)
	switch r.IntN(26) {
	case 0:
		return Text(field, false, text, "*")
	case 1:
		return Text(field, false, "*", text)
	case 2, 3:
		return Text(field, false, "*", text, "*")
	case 4:
		return Exact(named, r.pick(whole, whole, norm.NFD.String(whole)))
	case 5:
		return Regexp(field, r.pick(expressions...))
	case 6, 7:
		literal := strings.ReplaceAll(regexp.QuoteMeta(strings.ToValidUTF8(text, "\ufffd")), "/", `\/`)
		return Regexp(field, r.pick("", "(?i)")+r.pick("", "", "^", `\s+`, `\b`)+"(?:"+literal+")"+r.pick("", "", "+", "$", `\W`, `[ -]`))
	case 8:
		return Compare(named, r.pick(">", ">=", "<", "<="), r.pick("0", "7", "500", "-1", "88.5", "1e17", "500ms", "1h", "10.2.0.0", "fe80::"))
	case 9:
		return Present(named)
	case 10:
		return Text(named, false, r.pick(r.pick(typedValues...), r.pick(typedValues...), "10.0.0.0/8", "fe80::/10"))
	case 11:
		return Text(named, false, r.pick("10.", "10.1.", "010."), "*")
	case 12:
		return Text(named, true, r.pick(text, r.part(whole), r.pick(typedValues...)))
	case 13:
		return Text(r.pick(FieldNames...), r.IntN(2) == 0, r.withWildcards(r.pick(whole, text), "*", "?")...)
	case 14:
		return Text(field, false, r.withWildcards(strings.ReplaceAll(text, "?", "x"), "*")...)
	case 15, 16:
		return Regexp(field, r.pick("", "", "(?i)", "^")+r.shape(text)+r.pick("", "", `\D`, "$"))
	case 17:
		return Regexp(field, "(?:"+r.shape(text)+"|"+r.shape(r.part(r.pick(values...)))+")"+r.pick("", "", `\d`, " "))
	case 19, 20, 21:
		if _, isAmount := typedOrder(whole, whole); !isAmount || r.IntN(2) == 0 {
			whole = r.pick(typedValues...)
		}
		return Amount(named, r.IntN(3) == 0, whole)
	case 18:
		digits := r.pick(r.Letters("0123456789", 1+r.IntN(3)), r.Letters("001", 1+r.IntN(4)))
		return Text(field, false, [][]string{{"*", digits}, {digits, "*"}, {"*", digits, "*"}}[r.IntN(3)]...)
	}
	return Text(field, false, text)
}
