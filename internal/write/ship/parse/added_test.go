package parse_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// expectBoth ships a text with one added field, and checks the values of a name and of its second.
func expectBoth(t *testing.T, parser *parse.Parser, added line.Field, text, name, first, second string) {
	t.Helper()
	got := convertWith(t, parser, text+"\n", 5000, added)
	one, _ := got[0].Field(name)
	other, _ := got[0].Field(name + "_2")
	if one != first || other != second {
		t.Errorf("%q became %s", text, intaketest.Format(got...))
	}
}

func TestAnAddedFieldOutranksWhatALineSays(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		at + " ERROR call failed service=ledger card=4111",
		at + ` ERROR bad reply {"service":"ledger","card":"4111"}`,
		"call failed service=ledger card=4111",
		`{"service":"ledger","msg":"failed"}`,
		`{"service":{"name":"ledger"},"msg":"failed"}`,
		`{"level":"info","msg":"failed service=ledger card=4111"}`,
		`{"service":"ledger","msg":"cut sho`,
		`[{"service":"ledger","time":"` + at + `"}]`,
		"service=ledger msg=failed",
		at + ` {"service":"ledger","msg":"failed"}`,
		at + ` stdout F {"service":"ledger","msg":"failed"}`,
		at + " level=info service=ledger msg=failed",
		at + "\tINFO\tmain.go:1\tpaid\t" + `{"service":"ledger"}`,
		`Jan  9 10:00:00 web1 pay[7]: {"service":"ledger","msg":"failed"}`,
		"Jan  9 10:00:00 web1 pay[7]: level=info service=ledger msg=failed",
		"time=" + at + " level=info service=ledger msg=failed retry",
		"time=" + at + ` level=info service=ledger msg="cut sho`,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"attributes":[{"key":"service","value":{"stringValue":"ledger"}}]}]}]}]}`,
	} {
		expectBoth(t, new(parse.Parser), line.Field{Name: "service", Value: "payments"}, text, "service", "payments", "ledger")
		expectBoth(t, new(parse.Parser), line.Field{Name: "service", Value: "ledger"}, text, "service", "ledger", "")
	}
}

func TestOnlyAHostThatTheUserNamesOutranksALinesOwn(t *testing.T) {
	t.Parallel()
	host := line.Field{Name: "host", Value: "here"}
	for _, text := range []string{`{"host":"web1"}`, `{"hostname":"web1"}`, "Jan  9 10:00:00 web1 pay[7]: paid"} {
		expectBoth(t, new(parse.Parser), host, text, "host", "web1", "")
		expectBoth(t, &parse.Parser{HostNamed: true}, host, text, "host", "here", "web1")
	}
	expectBoth(t, new(parse.Parser), host, at+" INFO connected host=db port=1", "host", "here", "db")
}

func TestAContainersWrappingOutranksItsRecords(t *testing.T) {
	t.Parallel()
	level := line.Field{Name: "level", Value: "info"}
	expectBoth(t, new(parse.Parser), level, at+` stderr F {"stream":"orders"}`, "stream", "stderr", "orders")
	expectBoth(t, new(parse.Parser), level, `[pod/web-7/app] {"pod":"cart-0"}`, "pod", "web-7", "cart-0")
	expectBoth(t, new(parse.Parser), level, `[pod/web-7/app] msg=evicted pod=cart-0`, "pod", "web-7", "cart-0")
	expectBoth(t, new(parse.Parser), level, `{"level":"error"}`, "level", "error", "")
}

func TestAnEnvelopeLosesNoMember(t *testing.T) {
	for _, text := range []string{
		`{"log":"first\n","log":"second\n","stream":"stdout","time":"` + at + `"}`,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"first"}}]}]}],"tenant":"second"}`,
	} {
		if got := intaketest.Format(convert(t, text+"\n", 5000)...); !strings.Contains(got, "first") || !strings.Contains(got, "second") {
			t.Errorf("%q became %s", text, got)
		}
	}
}
