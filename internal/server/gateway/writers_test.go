package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestARoleWritesOnlyItsDatasetsByAnyProtocol(t *testing.T) {
	t.Parallel()
	c := clustertest.StartSecured(t)
	c.Apply(teams)
	bodies := map[string]string{
		"/api/v1/ingest":    `{"message":"TEXT"}`,
		"/logs/_bulk":       `{"index":{}}` + "\n" + `{"message":"TEXT"}` + "\n",
		"/logs/_doc":        `{"message":"TEXT"}`,
		"/loki/api/v1/push": fmt.Sprintf(`{"streams":[{"stream":{"a":"b"},"values":[["%d","TEXT"]]}]}`, time.Now().UnixNano()),
		"/v1/logs":          `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"TEXT"}}]}]}]}`,
	}
	saved := map[string]int{}
	for role, writes := range map[string]string{"ingest": "default", "payments": "payments", "personnel": "", "unknown": ""} {
		v := newVisitor(t, c, c.MustRun("token", "create", c.Dir, role+"-sender", "--role", role))
		for path, body := range bodies {
			for dataset := range marks {
				r, _ := http.NewRequest(http.MethodPost, c.URLs[0]+path, strings.NewReader(strings.Replace(body, "TEXT", role, 1)))
				r.Header.Set("Content-Type", "application/json")
				r.Header.Set("X-Scope-OrgID", dataset)
				reply := v.do(r)
				reply.Body.Close()
				if dataset == writes {
					saved[dataset]++
				}
				if dataset == writes && reply.StatusCode/100 != 2 || dataset != writes && reply.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("%s writing %s at %s: %s", role, dataset, path, reply.Status)
				}
			}
		}
	}
	for dataset := range marks {
		if got := c.MustRun("count", "*", "--dataset", dataset, "--timeout", "1m"); got != fmt.Sprint(saved[dataset]) {
			t.Errorf("%s has %s lines, want %d", dataset, got, saved[dataset])
		}
	}
	clustertest.Eventually(t, "status to name a sender whose role does not exist", func() error {
		if said := c.Run("status").Stdout; !strings.Contains(said, "unknown-sender") {
			return errors.New(said)
		}
		return nil
	})
}
