package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestADeleteCoversEveryTimestampOrSaysWhatItSpares(t *testing.T) {
	t.Parallel()
	s, now := startSecured(t), time.Now()
	for i, at := range []time.Time{now.Add(-time.Minute), now.Add(time.Hour), now.AddDate(-3, 0, 0), now.AddDate(100, 0, 0)} {
		body := fmt.Sprintf(`{"time":%q,"message":"sesame"}`+"\n"+`{"time":%[1]q,"message":"other"}`, client.Time(at))
		s.save(client.IngestRequest{Body: []byte(body), Key: fmt.Sprint(i)})
	}
	remove := func(flags ...string) []string { return append([]string{"admin", "delete", "sesame"}, flags...) }
	for _, flags := range [][]string{{"--from", ""}, {"--from", " "}, {"--to", "now"}, {"--from", "1d", "--to", ""}} {
		if r := s.run(remove(append(flags, "--yes")...)...); r.Code == 0 || !strings.Contains(r.Stderr, "every timestamp") {
			t.Errorf("%q: %+v", flags, r)
		}
	}
	s.expect("4 lines match, at any time", remove()...)
	s.expect("3 matching lines lie outside", remove("--from", "1d")...)
	s.expect("3 matching lines lie outside", remove("--from", "1d", "--to", "now", "--yes")...)
	s.expect("Deleted 3 lines, at any time", remove("--yes")...)
	everyTime := []string{"--from", "1700-01-01", "--to", "2250-01-01"}
	s.expect("0\n", append([]string{"count", "sesame"}, everyTime...)...)
	s.expect("4\n", append([]string{"count", "other"}, everyTime...)...)
	s.awaitErased()
	clustertest.Eventually(t, "the status to count only the lines that are left", func() error {
		var status api.Cluster
		if err := json.Unmarshal([]byte(s.patiently("status", "-o", "json")), &status); err != nil || status.Datasets[0].Lines != 4 {
			return fmt.Errorf("%+v, %w", status.Datasets, err)
		}
		return nil
	})
	s.expect("", "admin", "retention", "30d", "--yes")
	clustertest.Eventually(t, "a range to reach past the retention", func() error {
		if r := s.run(remove("--from", "400d")...); !strings.Contains(r.Stderr, "retention") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	if r := s.run(remove()...); strings.Contains(r.Stderr, "clock") || strings.Contains(r.Stderr, "retention") {
		t.Errorf("a delete with no range warns: %s", r.Stderr)
	}
}

func TestADeleteWithHalfARangeIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{}).Client()
	for _, members := range []string{`"from":""`, `"from":null`, `"From":""`, `"to":"now"`, `"to":""`, `"from":"1h","to":""`} {
		err := c.Call(t.Context(), http.MethodPost, "/api/v1/admin/delete", json.RawMessage(`{"query":"*",`+members+`}`), new(api.DeleteReply))
		if err == nil || !strings.Contains(err.Error(), "every timestamp") {
			t.Errorf("%s: %v", members, err)
		}
	}
}

func TestAnUnsetVariableDoesNotWidenADelete(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Shards: 1})
	cluster.Save(clustertest.Record{"time": time.Now(), "message": "sesame"})
	c := cluster.Client()
	for want, request := range map[string]any{
		"set AllTime":   api.DeleteRequest{Query: "*", Confirm: true},
		"not both":      &api.DeleteRequest{Query: "*", Confirm: true, From: "1h", AllTime: true},
		"every dataset": json.RawMessage(`{"query":"*","confirm":true,"dataset":""}`),
	} {
		if err := c.Call(t.Context(), http.MethodPost, "/api/v1/admin/delete", request, new(api.DeleteReply)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", request, err)
		}
	}
	if r := cluster.Run("admin", "delete", "*", "--dataset", "", "--yes"); r.Code == 0 || !strings.Contains(r.Stderr, "give a name") {
		t.Errorf("an empty --dataset: %+v", r)
	}
	var reply api.DeleteReply
	if err := c.Call(t.Context(), http.MethodPost, "/api/v1/admin/delete", api.DeleteRequest{Query: "*", AllTime: true}, &reply); err != nil || reply.Lines != 1 {
		t.Errorf("with AllTime: %+v, %v", reply, err)
	}
}
