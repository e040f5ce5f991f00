package intake_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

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
