package query

import "testing"

// matchByParsing is the definition that matchBracketed takes shortcuts through.
func (n *Node) matchByParsing(v string) bool {
	if !isArray(v) {
		return n.matchOne(v, nil)
	}
	return n.matchElements(v, "", nil) || n.readsArrayText() && n.matchOne(v, nil)
}

func FuzzArraysMatchAsIfParsed(f *testing.F) {
	values := []string{
		`[{"b":"red fox","fox":1}]`, `[{"fox":1}]`, `[{"fox":1},]`, `[INFO] fox [1]`, `["f\u006fx"]`, `["f\u006fx",]`, `["a\nfox"]`, `["\"fox\""]`, `["fo\/x"]`, "[\"\\n\u0301fox\"]", `["a\bfox","a\ffox"]`, `["\\nfox\t"]`, `["\tfox","%2\"fox"]`,
		"[\"\u0301fox\"]", "[\"fo\ufe0fx\"]", "[\"\u212a\"]", `[-1,10,1.0]`, `[{"b":"fox"},]`, `[{"b":[1,"FOX"]}]`, `["fo\u001b[mx"]`, `[""]`, "[\"\u0338\",\"\x80\"]",
	}
	for _, v := range values {
		for _, text := range []string{"fox", "1", "k", `"fox"`, "\u0301fox", "fo/x", "1,10", "^fox$", "(?m)^fox", `\Bo`, "", "\x80"} {
			f.Add(v, text)
		}
	}
	f.Fuzz(func(t *testing.T, v, text string) {
		for _, field := range []string{"", "a", "a.b"} {
			leaves := []*Node{
				NewText(field, text, true, true), NewText(field, text, true, false), NewText(field, text, false, false), NewExact(field, text),
				NewPattern(field, []Piece{{Text: text}, {Wildcard: '*'}}, true), NewPattern(field, []Piece{{Wildcard: '?'}, {Text: text}}, false),
			}
			if n, err := NewRegexp(field, text, new(Budget)); err == nil {
				leaves = append(leaves, n)
			}
			for _, n := range leaves {
				want := n.matchByParsing(v)
				if field == "a.b" {
					want = isArray(v) && n.matchElements(v, ".b", nil)
				}
				if n.MatchField("a", v, nil) != want {
					t.Fatalf("%s on %+q: want %t", n, v, want)
				}
			}
		}
	})
}
