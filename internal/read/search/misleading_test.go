package search_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// Each answer is either what was asked, or has a hint that says why not.
func TestACompleteAnswerDoesNotMislead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	at := time.Now().Add(-time.Minute)
	for _, r := range []clustertest.Record{
		{"message": "units", "took": "500ms", "level": "ERROR"}, {"message": "units", "took": "1.5s", "level": "error"}, {"message": "units", "took": "58s", "level": "Warn"},
		{"message": "mixed", "took": "250ms"}, {"message": "mixed", "took": "3"},
		{"message": "gaps", "took": "2"}, {"message": "gaps", "took": "12 ms"},
		{"message": "old", "version": "2.1", "zip": "01234"}, {"message": "new", "version": "2.10", "zip": "1234", "status": "500"},
		{"message": `level=warning msg="disk low" user='ann lee' free=3`},
		{"message": "wrapped", "code": "200", "inner": `{"code":502}`},
	} {
		r["time"] = at
		c.Save(r)
	}
	for _, want := range []struct{ query, rows, hint string }{
		{`units | stats sum(took), max(took)`, "60,58", ""},
		{`mixed | stats sum(took)`, "3.25", "both durations, such as 250ms, and bare numbers"},
		{`gaps | stats avg(took)`, "2", `such as "12 ms"`},
		{`gaps | stats distinct(took)`, "2", ""},
		{`units | stats count() by level`, "error,2 warn,1", ""},
		{`units | stats max(took) by level`, "warn,58 error,1.5", ""},
		{`units | stats max(took) by level | top 2 | top 1`, "warn,58", ""},
		{`units | stats distinct(level)`, "2", ""},
		{`version:"2.10" | stats count()`, "1", ""},
		{`version:2.10 | stats count()`, "2", `version:"2.10" | stats count()`},
		{`version:* version!=2.1 | stats count()`, "0", `version!="2.1"`},
		{`new version:2.10 | stats count()`, "1", ""},
		{`zip:1234 | stats count()`, "2", `also matched "01234"`},
		{`status:500 | stats count()`, "1", ""},
		{`disk | logfmt | stats count() by level, user, level_extracted`, "warn,ann lee,(none),1", ""},
		{`wrapped | json inner | stats count() by code`, "200,1", ""},
		{`wrapped | json inner | stats count() by code_extracted`, "502,1", ""},
		{`wrapped | json inner | where code_extracted:502 | stats count()`, "1", ""},
	} {
		got := c.Run("search", "--timeout", "5m", "-o", "csv", want.query)
		_, rows, _ := strings.Cut(strings.TrimSpace(got.Stdout), "\n")
		if strings.NewReplacer("\n", " ", `"`, "").Replace(rows) != want.rows || !strings.Contains(got.Stderr, want.hint) || want.hint == "" && strings.Contains(got.Stderr, "hint") {
			t.Errorf("%s: %+v", want.query, got)
		}
	}
}
