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
		`["tea","café"]`, `[{"b":"un café"}]`,
		"[\"\u0301fox\"]", "[\"fo\ufe0fx\"]", "[\"\u212a\"]", `[-1,10,1.0]`, `[{"b":"fox"},]`, `[{"b":[1,"FOX"]}]`, `["fo\u001b[mx"]`, `[""]`, "[\"\u0338\",\"\x80\"]",
	}
	for _, v := range values {
		for _, text := range []string{"fox", "1", "k", `"fox"`, "\u0301fox", "fo/x", "1,10", "^fox$", "(?m)^fox", `\Bo`, "", "\x80", "^café$", "café"} {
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

// The terms of /café/ are folded and cut at the accent, so they have a "cafe" that the stored array lacks.
func TestAnExpressionWithAnAccentFindsAnElement(t *testing.T) {
	for _, c := range []struct {
		field, expr, array string
		want               bool
	}{
		{"tags", `^café$`, `["tea","café"]`, true},
		{"", `(?i)^CAFÉ`, `["tea","café"]`, true},
		{"tags.name", `café`, `[{"name":"un café"}]`, true},
		{"tags.name", `Größe`, `[{"name":"Größe"}]`, true},
		{"tags", `"café"`, `["un \"café\""]`, true},
		{"tags", `^café$`, `["tea","cafe"]`, false},
		{"tags.name", `café`, `[{"name":"thé","other":"café"}]`, false},
	} {
		n, err := NewRegexp(c.field, c.expr, new(Budget))
		if err != nil {
			t.Fatal(err)
		}
		if got := n.MatchField("tags", c.array, nil); got != c.want {
			t.Errorf("%s matches %s: %v, want %v", n, c.array, got, c.want)
		}
	}
}
