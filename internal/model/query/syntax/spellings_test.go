package syntax

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestQuotesMeanThatSpelling(t *testing.T) {
	values := []string{"2.1", "2.10", "-2.10", "2.10.3", "1500ms", "1.5s", "7", "007"}
	for source, want := range map[string]string{
		`v:"2.10"`: " 2.10 2.10.3", `v:2.10`: " 2.1 2.10 2.10.3", `v="2.10"`: " 2.10", `v=2.10`: " 2.1 2.10", `v:('2.1' OR "7")`: " 2.1 7",
		`v:"1.5s"`: " 1.5s", `v:1.5s`: " 1500ms 1.5s", `v!="2.1" v>0`: " 2.10 7 007", `v:7`: " 7 007",
	} {
		for _, q := range []*Query{MustParse(source), MustParse(MustParse(source).Filter.String())} {
			got := ""
			for _, v := range values {
				if q.Match(&line.Record{Fields: []line.Field{{Name: "v", Value: v}}}) {
					got += " " + v
				}
			}
			if got != want {
				t.Errorf("%s finds%s", q.Source, got)
			}
		}
	}
}

func TestUnusualSpellingsCoverAllOthers(t *testing.T) {
	for value, others := range map[string][]string{"7": {"007", "+7", "7.", "7.0", "7e0", "70E-1"}, "0": {"-0", "00"}, "10.1.2.3": {"::ffff:10.1.2.3"}} {
		amount := MustParse("v:" + value).Amounts(1)[0]
		for _, v := range append(others, value) {
			r := &line.Record{Fields: []line.Field{{Name: "v", Value: v}}}
			if amount.Others().Match(r) != (v != value) || MustParse(amount.Unusual).Match(r) != (v != value) {
				t.Errorf("%+v misjudges %s", amount, v)
			}
		}
	}
}
