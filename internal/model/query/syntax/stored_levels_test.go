package syntax

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestALevelIsFoundAsItWasSent(t *testing.T) {
	lines := []struct{ name, message, level, original string }{
		{"w", "slow", "warn", "warning"}, {"W", "late", "WARN", ""}, {"c", "down", "fatal", "CRITICAL"}, {"f", "down", "fatal", "panic"},
		{"i", "set level=warning", "info", ""}, {"j", "run -level=warning", "info", ""}, {"e", "warning", "error", ""},
	}
	for _, c := range []struct {
		source, want string
		hinted       bool
	}{
		{`level:warning`, "wW", false},
		{`level:"WARNING" slow`, "w", false},
		{`level:W`, "wW", false},
		{`level=warning`, "wWij", false},
		{`level!=warning`, "cfe", false},
		{`not level=warning`, "cfe", false},
		{`level=warning and "slow"`, "w", false},
		{`-level:warning`, "cfije", false},
		{`run -level=warning`, "j", false},
		{`level:(err or warning)`, "wWe", false},
		{`* | where level:warning`, "wW", false},
		{`level:critical`, "c", false},
		{`NOT level:notice`, "wWcfije", false},
		{`level:=warning`, "", true},
		{`level:/warning/`, "", true},
		{`warning`, "wije", false},
	} {
		sent, hints := MustParse(c.source).WithStoredLevels()
		got := ""
		for _, l := range lines {
			if sent.Match(&line.Record{Message: l.message, Fields: []line.Field{{Name: "level", Value: l.level}, {Name: "level_original", Value: l.original}}}) {
				got += l.name
			}
		}
		if got != c.want || (hints != nil) != c.hinted {
			t.Errorf("%s is sent as %s, and finds %q with the hints %v", c.source, sent, got, hints)
		}
	}
}

func TestALevelKeepsItsHintWhereTheSendersWordIsGone(t *testing.T) {
	for source, hinted := range map[string]bool{
		"* | stats count() by level | where level:critical": true, "* | fields level | where level:notice": true,
		"host:in(* | stats count() by host, level | where level:critical | fields host)": true,
		"* | stats count() by level | where level:warning":                               false,
		"level:critical | fields level":                                                  false,
		"* | stats count() if (level:critical)":                                          false,
	} {
		if _, hints := MustParse(source).WithStoredLevels(); (hints != nil) != hinted {
			t.Errorf("%s has the hints %v", source, hints)
		}
	}
}

func TestStoredLevelsKeepTheRestOfAQuery(t *testing.T) {
	const stages = ` | json | extract /a(?P<b>.)/ | where "b":"c" | stats count() by level | top 3`
	if sent, _ := MustParse("level:W" + stages).WithStoredLevels(); sent.String() != `("level":"W" OR "level"=="warn")`+stages {
		t.Error(sent)
	}
	for _, source := range []string{"level:warn  a", "severity:warning", ""} {
		if sent, hints := MustParse(source).WithStoredLevels(); sent.String() != MustParse(source).String() || hints != nil {
			t.Errorf("%s is sent as %s, with the hints %v", source, sent, hints)
		}
	}
	// Widening adds terms, which are under no limit of the text.
	sent, _ := MustParse("level:warning" + strings.Repeat(" *", MaxLeaves-1)).WithStoredLevels()
	if !sent.Match(&line.Record{Fields: []line.Field{{Name: "level", Value: "warn"}}}) {
		t.Errorf("a long query is sent as %s", sent)
	}
}

func TestAStoredFilterOnALostLevelKeepsItsMeaning(t *testing.T) {
	for _, source := range []string{
		"* | stats count() by level | where level:critical OR level:error", "* | fields level | where level!=notice | stats count()",
		"host:in(* | stats count() by host, level | where level:(critical OR error) | fields host)",
	} {
		typed, stored := MustParse(source), MustParse(Unambiguous(source))
		if typed.RefuseAmbiguous() == nil || stored.RefuseAmbiguous() != nil || stored.String() != typed.String() {
			t.Errorf("%s is refused with %v, and is stored as %s", source, typed.RefuseAmbiguous(), stored.Source)
		}
	}
}

func TestALevelThatAStageUnpackedIsFoundAsItWasSent(t *testing.T) {
	t.Parallel()
	for stage, payload := range map[string]string{"json": `{"level":"critical"}`, "logfmt": "level=critical"} {
		q := MustParse("* | " + stage + " payload | where level:critical")
		q.KeepSentLevels()
		encoded, _ := q.ToRun().Encode()
		plan, err := encoded.Decode()
		if err != nil {
			t.Fatal(err)
		}
		fields := []line.Field{{Name: "payload", Value: payload}}
		if !plan.Match(&line.Record{Fields: fields}) {
			t.Errorf("%s: the line is not found", stage)
		}
		if plan.Match(&line.Record{Fields: append(fields, line.Field{Name: "level", Value: "info"})}) {
			t.Errorf("%s: a line with a level of its own is found", stage)
		}
	}
}
