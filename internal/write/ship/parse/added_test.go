package parse_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestAnAddedFieldYieldsOnlyToARecordsOwn(t *testing.T) {
	known.Bug(t, "bug-mentioned-service-escapes-rules.md", func(t *testing.T) {
		checkAddedService(t, "payments",
			at+" ERROR call failed service=ledger card=4111",
			at+` ERROR bad reply {"service":"ledger","card":"4111"}`,
			"call failed service=ledger card=4111")
	})
}

func TestARecordKeepsItsOwnField(t *testing.T) {
	checkAddedService(t, "ledger",
		`{"service":"ledger","msg":"failed"}`,
		`{"service":"ledger","msg":"cut sho`,
		"service=ledger msg=failed",
		at+` {"service":"ledger","msg":"failed"}`,
		at+" level=info service=ledger msg=failed",
		at+" INFO paid service=ledger card=4111",
		at+"\tINFO\tmain.go:1\tpaid\t"+`{"service":"ledger"}`,
		`Jan  9 10:00:00 web1 pay[7]: {"service":"ledger","msg":"failed"}`,
		"Jan  9 10:00:00 web1 pay[7]: level=info service=ledger msg=failed",
		"time="+at+" level=info service=ledger msg=failed retry",
		"time="+at+` level=info service=ledger msg="cut sho`)
}

// checkAddedService ships each text with --field service=payments.
func checkAddedService(t *testing.T, want string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		got := convert(t, text+"\n", 5000, line.Field{Name: "service", Value: "payments"}, line.Field{Name: "host", Value: "a"}, line.Field{Name: "log_file", Value: "b"})
		if service, _ := got[0].Field("service"); service != want {
			t.Errorf("%q has service=%s", text, service)
		}
	}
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
