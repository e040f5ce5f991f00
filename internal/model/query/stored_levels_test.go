package query

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func someLevels(word string) string {
	return map[string]string{"warning": "warn", "warn": "warn", "critical": "fatal", "notice": "info", "err": "error", "error": "error"}[word]
}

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
		{`level:critical`, "c", true},
		{`NOT level:notice`, "wWcfije", true},
		{`level:=warning`, "", true},
		{`level:/warning/`, "", true},
		{`warning`, "wije", false},
	} {
		sent, hints := MustParse(c.source).WithStoredLevels(someLevels)
		q, got := MustParse(sent), ""
		for _, l := range lines {
			if q.Match(&line.Record{Message: l.message, Fields: []line.Field{{Name: "level", Value: l.level}, {Name: "level_original", Value: l.original}}}) {
				got += l.name
			}
		}
		if got != c.want || (hints != nil) != c.hinted {
			t.Errorf("%s is sent as %s, and finds %q with the hints %v", c.source, sent, got, hints)
		}
	}
}

func TestStoredLevelsKeepTheRestOfAQuery(t *testing.T) {
	const stages = ` | json | extract /a(?P<b>.)/ | where "b":"c" | stats count() by level | top 3`
	if sent, _ := MustParse("level:W" + stages).WithStoredLevels(someLevels); sent != `("level":"W" OR "level"=="warn")`+stages {
		t.Error(sent)
	}
	for _, source := range []string{"level:warn  a", "severity:warning", "", "level:warning" + strings.Repeat(" a", MaxLeaves-1)} {
		if sent, hints := MustParse(source).WithStoredLevels(someLevels); sent != source || (hints != nil) != (len(source) > MaxLeaves) {
			t.Errorf("%.40s is sent as %.40s, with the hints %.80v", source, sent, hints)
		}
	}
}
