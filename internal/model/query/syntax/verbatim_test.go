package syntax

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func TestPastedTextThatWasReadAsSyntaxIsOfferedInQuotes(t *testing.T) {
	f := func(pasted string, hints []api.Hint) {
		t.Helper()
		r := &line.Record{Message: "before " + pasted + " after"}
		finds := func(h api.Hint) bool { return MustParse(h.Query).Match(r) }
		if !slices.ContainsFunc(hints, finds) {
			t.Errorf("%s has the hints %q", pasted, hints)
		}
	}
	for _, pasted := range []string{`make -C`, `-m 644`, `-DNDEBUG=1 -DTRIMMED=1`, `-I./include`, `10:59:00 -04:00`, `-] started`} {
		f(pasted, MustParse(pasted).Hints())
	}
	for _, pasted := range []string{`-jar`, `user ""sam"" does not exist`, `"C:\\Program Files",`, `NOT FOUND`} {
		f(pasted, MustParse(pasted).HintsIfEmpty())
	}
	for _, meant := range []string{`level:error -db`, `"say \"hi\""`, `$"a\nb"`, `/\d+ ms/`, `a OR b`, `order=88-4123`, `pattern("order <#> left <_>")`} {
		q := MustParse(meant)
		if hints := append(q.Hints(), q.HintsIfEmpty()...); hints != nil {
			t.Errorf("%s has the hints %q", meant, hints)
		}
	}
}

func TestARefusalGivesTheQuotedSpelling(t *testing.T) {
	for _, pasted := range []string{`connected (0`, `+0000] "GET /`, `suzhou])]`, `tail | grep x`} {
		if _, err := Parse(pasted); err == nil || !strings.HasSuffix(err.Error(), query.Quote(pasted)) {
			t.Errorf("%s: %v", pasted, err)
		}
	}
}
