package intake_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
)

const (
	indented = "{\n  \"time\": \"2027-01-05T10:00:00Z\",\n  \"message\": \"m\"\n}"
	sentAt   = ingestPath + "?sent_at=2027-01-05T11:00:00Z"
)

func TestSeveralIndentedObjectsAreTheirRecords(t *testing.T) {
	for body, want := range map[string][]string{
		indented + "\n" + indented + "\n": {"m", "m"},
		indented + indented:               {"m", "m"},
		strings.ReplaceAll("\ufeff"+indented+" \n\n"+indented, "\n", "\r\n"): {"m", "m"},
		timed + indented + "\n" + timed:                                      {"m", "m", "m"},
		"[\n" + indented + ",\n" + indented + "\n]\n[" + indented + "]":      {"m", "m", "m"},
		indented + "\n{\n\"cut":                                              {"m", "{", `"cut`},
		timed + "text\n{\n}":                                                 {"m", "text", "{", "}"},
		timed + "{\n} text":                                                  {"m", "{", "} text"},
		timed + "[\n1\n]":                                                    {"m", "[", "1", "]"},
		"{\"a\":\n" + timed:                                                  {`{"a":`, "m"},
	} {
		g := newGateway(t)
		g.expect(g.post(ingestPath, body), http.StatusOK, "", len(want))
		if got := g.store.Messages(); !slices.Equal(got, want) {
			t.Errorf("%q gave %q", body, got)
		}
	}
}

func TestKeyedIndentedObjectsAreRecords(t *testing.T) {
	for _, target := range []string{ingestPath, sentAt} {
		g := newGateway(t)
		for range 2 {
			g.expect(g.post(target, indented+"\n"+indented, "Idempotency-Key", "k"), http.StatusOK, `"accepted":2`, 2)
		}
	}
}
