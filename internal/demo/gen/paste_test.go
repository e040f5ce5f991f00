package gen

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestPastedTermsFindTheirLine(t *testing.T) {
	t.Parallel()
	for _, shape := range AllShapes {
		g := workload(shape)
		q := g.Queries(1)
		for b := range g.Batches(noon, noon.Add(2*time.Second)) {
			for i := range b.Records {
				text := Filter(q.pastedTerms(&b.Records[i])).String()
				parsed, err := syntax.Parse(text)
				if err == nil {
					err = parsed.RefuseAmbiguous()
				}
				if err != nil || !parsed.Match(&b.Records[i]) {
					t.Fatalf("%s: %s does not find %v: %v", shape, text, b.Records[i], err)
				}
			}
		}
	}
}

func TestPastedTermsStartAnywhere(t *testing.T) {
	t.Parallel()
	r := line.Record{Message: "at 12:34:56.789 from 10.20.30.40 GET /api/orders/77", Fields: []line.Field{
		{Name: "agent", Value: "Mozilla/5.0 (X11; Linux x86_64) Gecko/20100101 Firefox/140.0"},
		{Name: "items", Value: `[{"sku":"A1","ok":true},{"sku":"B2","ok":false}]`},
	}}
	q := workload(Mixed).Queries(1)
	var all strings.Builder
	for range 5000 {
		all.WriteString(Filter(q.pastedTerms(&r)).String() + "\n")
	}
	for _, start := range []string{`"34:56`, `"30.40`, `"orders/77`, `"Linux`, `agent:"Gecko`, `"ok\":true}`, `items.sku:="B2"`} {
		if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(start)).MatchString(all.String()) {
			t.Errorf("no query starts with %s", start)
		}
	}
}
