package intake_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// cutsSentAt is the sent_at that cutsOf gives.
var cutsSentAt = time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)

// A delete names batches, so it covers a retry only if that has the same ones.
func TestADeleteCoversAKeyedRetryAcrossReleases(t *testing.T) {
	released := releasedCuts(t)
	jobs := map[string][2]string{ingestPath: {"json"}, bulkPath: {"bulk", "logs"}, "/loki/api/v1/push": {"loki", "json"}, "/v1/logs": {"otlp", "application/json"}}
	keyedRequests(func(name, path, body string) {
		now := cutsOf(t, path, body, intake.BaseMarks(jobs[path][0], jobs[path][1], "k", cutsSentAt, body)...)[1:]
		// The chunks before the first that departs are written twice.
		if before := released[name][1:]; !slices.Equal(idsAndTimes(now[max(len(now)-len(before), 0):]), idsAndTimes(before)) || len(idsOf(now)) != len(before) {
			t.Errorf("a retry of %s has batches that no delete of the first try names:\nbefore %v\n   now %v", name, before, now)
		}
	})
}

// idsAndTimes leaves out of each word of cutsOf the number of its first line.
func idsAndTimes(batches []string) (words []string) {
	for _, batch := range batches {
		id, rest, _ := strings.Cut(batch, "=")
		_, times, _ := strings.Cut(rest, "+")
		words = append(words, id+"+"+times)
	}
	return words
}

func idsOf(batches []string) map[string]bool {
	ids := map[string]bool{}
	for _, batch := range batches {
		id, _, _ := strings.Cut(batch, "=")
		ids[id] = true
	}
	return ids
}

func TestOnlyARequestThatDepartsWaitsForTheDeletes(t *testing.T) {
	g := newGateway(t)
	g.service = intake.New(intake.Config{Writer: g.store, Deleted: func(context.Context) ([]uint64, error) { return nil, errors.New("no node answers") }})
	g.expect(g.post(ingestPath, "["+timed+"]", "Idempotency-Key", "k"), http.StatusServiceUnavailable, "deletes", 0)
	g.expect(g.post(ingestPath, timed, "Idempotency-Key", "k"), http.StatusOK, "", 1)
	g.expect(g.post(ingestPath, "["+timed+"]"), http.StatusOK, "", 2)
}

func TestADeleteCoversARetryOfARequestWithAFarTime(t *testing.T) {
	const body = "2027-01-05 10:00:00 login password=hunter2\n2030-01-01 00:00:00 certificate expires\n"
	const earlier uint64 = 0xa34ef3882dd54dc5 // what the release after 0.1.0 made of it
	send := func(deleted uint64) (mark uint64, latest time.Time) {
		g := newGateway(t)
		g.service = intake.New(intake.Config{Deleted: marks(deleted), Writer: writerFunc(func(r ingest.Request) {
			if mark != 0 {
				t.Error("the request is written in two forms")
			}
			mark, latest = ingest.MarkOf(line.BatchID(r.Digest[:])), time.Unix(0, r.Records[1].Time)
		})})
		g.expect(g.post(ingestPath+"?sent_at="+cutsSentAt.Format(time.RFC3339), body, "Idempotency-Key", "k"), http.StatusOK, "2", 0)
		return mark, latest
	}
	if mark, _ := send(earlier); mark != earlier {
		t.Errorf("the retry is batch %#x, which the delete does not name", mark)
	}
	if _, latest := send(earlier + 1); latest.After(cutsSentAt) {
		t.Errorf("another request's delete dates a line %v", latest)
	}
}

func TestADeleteCoversARetryOfABulkThatTheFirstReleaseMisfiled(t *testing.T) {
	const (
		first, second = `{"create":{"_id":"1"}}` + "\n", `{"create":{"_id":"2"}}` + "\n"
		extended      = `{"create":{"_id":"2"},"x":1}` + "\n"
	)
	for name, c := range map[string]struct {
		body         string
		lines, items int
		inBaseForm   bool
	}{
		"a blank document":              {first + "\n" + second + timed, 2, 2, true},
		"an absent document":            {first + second + timed + first + timed, 3, 3, true},
		"a stray line":                  {first + timed + "stray\n" + second + timed, 3, 2, true},
		"further members":               {first + timed + extended + timed, 3, 2, true},
		"many chunks":                   {first + second + timed + strings.Repeat(first+timed, 50_000), 50_002, 50_002, true},
		"a blank last document":         {first + timed + second + "\n", 2, 2, false},
		"a document like an action":     {first + timed + extended + `{"delete":{}}` + "\n", 2, 2, false},
		"further members, at the start": {extended + timed, 1, 1, false},
	} {
		base := intake.BaseMarks("bulk", "logs", "k", cutsSentAt, c.body)
		g, lines := newGateway(t), 0
		g.service = intake.New(intake.Config{Deleted: marks(base...), Writer: writerFunc(func(r ingest.Request) {
			lines += len(r.Records)
			if slices.Contains(base, ingest.MarkOf(line.BatchID(r.Digest[:]))) != c.inBaseForm {
				t.Errorf("%s: the retry is not in the form that it should have", name)
			}
		})})
		w := g.post(bulkPath+"?sent_at="+cutsSentAt.Format(time.RFC3339), c.body, "Idempotency-Key", "k")
		if items := strings.Count(w.Body.String(), `"status"`); w.Code != http.StatusOK || items != c.items || lines != c.lines {
			t.Errorf("%s: got %d for %d items, with %d lines written", name, w.Code, items, lines)
		}
	}
}

func TestADeleteInAChunkThatBothFormsShareChangesNoBatch(t *testing.T) {
	const dated = `{"time":"2027-01-05T10:00:00Z","message":"%s"},`
	for _, text := range []string{"2030-01-01 00:00:00 certificate expires", "[05-Jan-2027 10:00:00 Europe/Berlin] started"} {
		// The text dates only the last line, which is not in the first chunk.
		body := "[" + fmt.Sprintf(dated, text) + strings.Repeat(fmt.Sprintf(dated, strings.Repeat("pad ", 1000)), 5000) + `{"message":"` + text + `"}]`
		send := func(deleted ...uint64) (written []uint64) {
			g := newGateway(t)
			g.service = intake.New(intake.Config{Deleted: marks(deleted...), Writer: writerFunc(func(r ingest.Request) {
				written = append(written, ingest.MarkOf(line.BatchID(r.Digest[:])))
			})})
			g.expect(g.post(ingestPath+"?sent_at="+cutsSentAt.Format(time.RFC3339), body, "Idempotency-Key", "k"), http.StatusOK, "5002", 0)
			return written
		}
		first := send()
		if len(first) < 2 {
			t.Fatalf("the request is %d chunks", len(first))
		}
		if retry := send(first[0]); !slices.Equal(retry, first) {
			t.Errorf("%s: batches %x are retried as %x", text, first, retry)
		}
	}
}
