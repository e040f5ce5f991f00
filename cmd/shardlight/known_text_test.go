package main

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// searchAfter saves a body in a new cluster, and returns a query's lines as JSON.
func searchAfter(t *testing.T, body, query string) string {
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Ingest(client.IngestRequest{Body: []byte(body), Key: "one"})
	r := c.Run("search", "--from", "2026-01-01T00:00:00Z", "--to", "2026-02-01T00:00:00Z", "--timeout", "1m", "-o", "json", query)
	if r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	return r.Stdout
}

func expectInvalidBytesToComeBack(t *testing.T, before string) {
	start := `{"time":"2026-01-06T10:00:00Z","message":"` + before
	expectTwoDifferentLines(t, start+"\xe9\"}\n"+start+"\xe8\"}\n")
}

func expectTwoDifferentLines(t *testing.T, body string) {
	lines := strings.Split(searchAfter(t, body, "*"), "\n")
	_, first, _ := strings.Cut(lines[0], `"time"`)
	_, second, _ := strings.Cut(lines[1], `"time"`)
	if first == second {
		t.Errorf("both came back as %.200s", first)
	}
}

func TestMessagesThatDifferInInvalidBytesComeBackDifferent(t *testing.T) {
	t.Parallel()
	expectInvalidBytesToComeBack(t, "caf")
}

func TestLongMessagesThatDifferInInvalidBytesComeBackDifferent(t *testing.T) {
	t.Parallel()
	expectInvalidBytesToComeBack(t, strings.Repeat("caf", 3000))
	expectInvalidBytesToComeBack(t, strings.Repeat("\xe9", 1_000_000))
}

func TestPastedTextFindsItsLine(t *testing.T) {
	t.Parallel()
	const pasted = "localhost:8080 got -5 from /api/ 404 NOT FOUND"
	if got := searchAfter(t, `{"time":"2026-01-06T10:00:00Z","message":"dial `+pasted+`"}`, pasted); !strings.Contains(got, "dial") {
		t.Errorf("the search gives %q", got)
	}
}

func TestFieldNamesThatDifferInInvalidBytesComeBackDifferent(t *testing.T) {
	t.Parallel()
	start := `{"time":"2026-01-06T10:00:00Z","message":"paid","caf`
	expectTwoDifferentLines(t, start+"\xe9\":1}\n"+start+"\xe8\":1}\n")
}

func TestAnExportKeepsNamesThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("\xff", 1000)
	export := searchAfter(t, `{"time":"2026-01-06T10:00:00Z","message":"paid",`+"\"caf\xe9\":1,\"caf\xe8\":\"\xe8\",\"caf\ufffd\":3,\""+long+"\":4}", "paid")
	first, _, _ := strings.Cut(export, "\n")
	query := `$"caf\xe9":=1 $"caf\xe8":=$"\xe8" "caf` + "\ufffd" + `":=3 $"` + strings.Repeat(`\xff`, 1000) + `":=4`
	if got := searchAfter(t, first, query); !strings.Contains(got, `"message":"paid"`) {
		t.Errorf("%s\nwas imported, and the search gives %s", first, got)
	}
}
