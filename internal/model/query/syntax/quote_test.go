package syntax

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func TestAnyQuotedPhraseIsAccepted(t *testing.T) {
	t.Parallel()
	pieces := []string{
		`"`, `"`, `\`, `:`, `":`, `{`, `}`, `,`, ` `, `ok`, `true`, `1`, `'`, "`", `(`, `)`, `[`, `]`, `*`, `?`, `/`, `=`, `>`, `-`, `$`, `~`, `^`, "\n", "\t", "“", "”", "é",
		`"ok":true}`, `{"a":1,`, `{level="error"}`, ` |= `, ` | stats count()`, ` | geoip ip`, `|`, ` OR `, ` AND `, `NOT `, ` or `, `level:error`, `in(`, ` TO `, `&&`, `SELECT `, `a + b > 5`,
	}
	const record = `{"ok":true,"user":{"id": 42, "name":"a \"b\""},"tags":["x",{"n":-1.5}],"path":"C:\\"}`
	escaper := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(pieces), 1, 8).Draw(t, "pieces"), "")
			if rapid.Bool().Draw(t, "is JSON") {
				start := rapid.IntRange(0, len(record)-1).Draw(t, "start")
				text = record[start:rapid.IntRange(start+1, len(record)).Draw(t, "end")]
			}
			quoted := rapid.SampledFrom([]string{`"` + escaper.Replace(text) + `"`, query.Quote(text)}).Draw(t, "quoted")
			form := rapid.SampledFrom([]string{"@", "*@*", "note:@", "note:=@", "(@)", "@ @", "@ OR other", "-other @", "* | where @", "* | json | where @", "@ | size"}).Draw(t, "form")
			source := strings.ReplaceAll(form, "@", quoted)
			q, err := Parse(source)
			if err == nil {
				err = q.RefuseAmbiguous()
			}
			if err == nil {
				err = q.RefuseForDelete()
			}
			if err != nil {
				t.Fatalf("%s: %v", source, err)
			}
			if !q.Match(&line.Record{Message: text, Fields: []line.Field{{Name: "note", Value: text}}}) {
				t.Fatalf("%s does not find %q", source, text)
			}
		}
	})
}
