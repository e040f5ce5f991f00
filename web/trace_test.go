//go:build external

package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The clicked line stores its trace's ID. Two others have it only in their text, and one stores it and names another.
func TestWholeTraceKeepsAStageThatOtherLinesNeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3})
	at := time.Now().Add(-time.Minute)
	for i, r := range []clustertest.Record{
		{"message": "created", "trace_id": "A1", "host": "web"},
		{"message": "connecting", "host": "web", "args": "host=db"},
		{"message": "declined", "args": "trace_id=A1"},
		{"message": "refunded", "args": "trace_id=A11"},
		{"message": "enqueued", "trace_id": "A1", "args": "trace_id=B2"},
		{"message": "paid", "args": "trace_id=A1"},
	} {
		r["time"] = at.Add(time.Duration(i) * time.Second)
		c.Save(r)
	}
	for _, stage := range []string{`extract /trace_id=(?P<trace_id>\w+)/ from args`, `logfmt args`} {
		b := openBrowser(t, c.URL()+patient+"&q="+url.QueryEscape("created | "+stage))
		b.click(".rows .row", "created")
		b.click(".detail button", "Lines around")
		b.expect(".context .row", "connecting")
		b.click(".segments button", "trace_id")
		b.expect(".context .row", "paid")

		b = b.newTab(c.URL() + patient + "&q=" + url.QueryEscape("created | "+stage))
		b.click(".rows .row", "created")
		b.click(".detail button", "Whole trace")
		b.expect(".extent", "All 4 lines")
		b.expect(".rows .row", "declined")
	}
}

func TestAFieldWithTheNameOfOtherSyntaxCanBeFiltered(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3})
	at := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": at, "message": "other"}, clustertest.Record{"time": at, "message": "odd", "_exists_": "a", "_missing_": "b"})
	for _, name := range []string{"_exists_", "_missing_"} {
		b := openBrowser(t, c.URL()+patient+"&q=*")
		b.expect(".extent", "All 2 lines")
		b.click(".rows .row", "odd")
		b.click(".detail button", "Only "+name)
		b.expect(".extent", "1 line")
	}
}

func TestAFieldWhoseNameIsNotUTF8CanBeFiltered(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3})
	start := `{"time":"` + time.Now().Add(-time.Minute).Format(time.RFC3339) + `",`
	c.Ingest(client.IngestRequest{Key: "k", Body: []byte(start + "\"message\":\"odd\",\"caf\xe9\":1}\n" + start + "\"message\":\"other\",\"caf\xe8\":1}\n")})
	for _, button := range []string{"Only caf", "Every line with this caf"} {
		b := openBrowser(t, c.URL()+patient+"&q=*")
		b.expect(".extent", "All 2 lines")
		b.click(".rows .row", "odd")
		b.click(".detail button", button)
		b.expect(".extent", "1 line")
	}
}
