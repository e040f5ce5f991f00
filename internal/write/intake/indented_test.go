package intake_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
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

func TestKeyedIndentedObjectsThatEarlierReleasesRefusedAreRecords(t *testing.T) {
	g := newGateway(t)
	for range 2 {
		g.expect(g.post(ingestPath, indented+"\n"+indented, "Idempotency-Key", "k"), http.StatusOK, `"accepted":2`, 2)
	}
}

func TestKeyedIndentedObjectsThatEarlierReleasesSavedKeepTheirLines(t *testing.T) {
	for target, body := range map[string]string{sentAt: indented + "\n" + indented, ingestPath: timed + indented} {
		g := newGateway(t)
		g.expect(g.post(target, body, "Idempotency-Key", "k"), http.StatusOK, "", strings.Count(body, "\n")+1)
	}
}

func TestKeyedIndentedObjectsWithSentAtAreRecords(t *testing.T) {
	known.Bug(t, "bug-keyed-indented-objects-are-fragments.md", func(t *testing.T) {
		g := newGateway(t)
		g.post(sentAt, indented+"\n"+indented, "Idempotency-Key", "k")
		if records := g.store.Records(); len(records) != 2 {
			t.Error(intaketest.Format(records...))
		}
	})
}
