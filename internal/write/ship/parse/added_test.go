package parse_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestAnAddedFieldYieldsOnlyToARecordsOwn(t *testing.T) {
	for text, want := range map[string]string{
		at + " ERROR call failed service=ledger card=4111":         "payments",
		at + ` ERROR bad reply {"service":"ledger","card":"4111"}`: "payments",
		"call failed service=ledger card=4111":                     "payments",
		`{"service":"ledger","msg":"failed"}`:                      "ledger",
		`{"service":"ledger","msg":"cut sho`:                       "ledger",
		"service=ledger msg=failed":                                "ledger",
	} {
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
