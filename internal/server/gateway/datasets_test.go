package gateway_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func applySettings(t *testing.T, c *clustertest.Cluster, text string, flags ...string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return mustSucceed(t, c, append([]string{"admin", "apply", file}, flags...)...)
}

func mustSucceed(t *testing.T, c *clustertest.Cluster, args ...string) string {
	t.Helper()
	r := c.Run(args...)
	if r.Code != 0 {
		t.Fatalf("%q: %+v", args, r)
	}
	return r.Stdout
}

// sendTo saves ten lines that have the dataset's name in their message, in a field's name and in its value.
func sendTo(c *clustertest.Cluster, dataset, key string) {
	var body []byte
	for i := range 10 {
		body = fmt.Appendf(body, `{"time":%q,"message":"%[2]sword%[4]s %[3]d","%[2]sname":"x","shared":"%[2]svalue","took":"%[3]d%[2]sunit"}`+"\n",
			time.Now().Add(-time.Second).Format(time.RFC3339Nano), dataset, i, strings.Repeat(" paid", len(dataset)))
	}
	c.Ingest(client.IngestRequest{Body: body, Key: key, Params: url.Values{"dataset": {dataset}}})
}

func read(t *testing.T, c *clustertest.Cluster, path string) (status int, body string) {
	t.Helper()
	clustertest.Eventually(t, path, func() error {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL()+"/api/v1/"+path, nil)
		r.Close = true
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		status, body = response.StatusCode, string(text)
		if status >= http.StatusTooManyRequests || strings.Contains(body, `"status":"partial"`) {
			return errors.New(body)
		}
		return err
	})
	return status, body
}

func cursorOf(t *testing.T, c *clustertest.Cluster, path string) string {
	t.Helper()
	_, body := read(t, c, path)
	return regexp.MustCompile(`"next":"([^"]+)"`).FindStringSubmatch(body)[1]
}

func countsByDataset(t *testing.T, c *clustertest.Cluster) map[string]int {
	t.Helper()
	_, body := read(t, c, "search?q=*")
	counts := map[string]int{}
	for text := range strings.Lines(body) {
		var l api.Line
		if json.Unmarshal([]byte(text), &l) == nil && l.ID != "" {
			counts[l.Dataset]++
			if l.Fields["shared"] != l.Dataset+"value" {
				t.Errorf("a line is in the wrong dataset: %s", text)
			}
		}
	}
	return counts
}

func expectCounts(t *testing.T, c *clustertest.Cluster, want map[string]int) {
	t.Helper()
	if got := countsByDataset(t, c); !maps.Equal(got, want) {
		t.Errorf("the lines are %v, want %v", got, want)
	}
}

func TestAReadShowsNothingOfOtherDatasets(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	applySettings(t, c, "datasets: {payments: {aliases: [pay]}, secret: {}}", "--yes")
	const some = "&dataset=default,pay"
	cursors := map[string]string{}
	for _, datasets := range []string{"", some} {
		cursors[datasets] = cursorOf(t, c, "tail?q=*&timeout=1s"+datasets)
	}
	for _, dataset := range []string{"default", "secret", "payments"} {
		sendTo(c, dataset, "one key")
	}
	expectCounts(t, c, map[string]int{"default": 10, "payments": 10, "secret": 10})
	var hidden api.Line
	_, body := read(t, c, "search?q=*&newest=1&dataset=secret")
	if err := json.NewDecoder(strings.NewReader(body)).Decode(&hidden); err != nil {
		t.Fatal(err)
	}

	// Each is asked of all the datasets first, so that whatever can be remembered is. A hint gets only a share of its search's timeout.
	for _, path := range []string{
		"search?q=*", "search?q=paid&newest=15", "count?q=*&by=shared", "stats?q=" + url.QueryEscape("* | stats count() by shared"),
		"probe?q=" + url.QueryEscape("* | stats count() by shared"), "patterns?q=*", "fields?", "fields?q=*&field=shared",
		"overview?q=*&newest=30&step=1m&field=shared&names=100", "search?timeout=1m&q=" + url.QueryEscape("ecretname:x"), "tail?q=*&timeout=1s",
		"context?q=*&" + url.Values{"id": {hidden.ID}, "time": {hidden.Time.Format(time.RFC3339Nano)}}.Encode(),
	} {
		for _, datasets := range []string{"", some} {
			whole := path + datasets
			if strings.HasPrefix(path, "tail") {
				whole += "&cursor=" + cursors[datasets]
			}
			status, body := read(t, c, whole)
			listed := strings.HasPrefix(path, "probe") || datasets == "" || strings.Contains(body, `"datasets":["default","payments"]`)
			shown := regexp.MustCompile(`secret(word|name|value|unit)`).MatchString(body)
			if status != http.StatusOK || !listed || shown != (datasets == "") {
				t.Errorf("%s gives %d: %s", whole, status, body)
			}
		}
	}
	if status, body := read(t, c, "search?q=*&dataset=paymnts"); status != http.StatusBadRequest || !strings.Contains(body, "default, payments, secret") {
		t.Errorf("an unknown dataset gives %d: %s", status, body)
	}
	if status, body := read(t, c, "tail?q=*&timeout=1s&cursor="+cursors[some]); status != http.StatusBadRequest {
		t.Errorf("a cursor without its datasets gives %d: %s", status, body)
	}
}

func TestBackupsAndDeletesKeepToTheirDatasets(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	const file = "datasets: {payments: {}, audit: {}}"
	applySettings(t, c, file, "--yes")
	for _, dataset := range []string{"default", "audit", "payments"} {
		sendTo(c, dataset, "one key")
	}
	backup := filepath.Join(t.TempDir(), "backup")
	mustSucceed(t, c, "backup", backup)
	mustSucceed(t, c, "admin", "delete", "paid", "--from", "1h", "--dataset", "payments", "--yes")
	expectCounts(t, c, map[string]int{"default": 10, "audit": 10})
	later := filepath.Join(t.TempDir(), "later")
	mustSucceed(t, c, "backup", later)
	c.Stop()

	other := clustertest.Start(t, clustertest.Options{Shards: 1})
	if r := other.Run("restore", backup, "--yes"); r.Code == 0 || !strings.Contains(r.Stderr, "audit, payments") {
		t.Fatalf("a restore without the datasets gives %+v", r)
	}
	applySettings(t, other, file, "--yes")
	mustSucceed(t, other, "restore", backup, later, "--yes")
	expectCounts(t, other, map[string]int{"default": 10, "audit": 10})
}

func TestEachDatasetHasItsOwnRetention(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	applySettings(t, c, "datasets: {payments: {retention: 400d}, debug: {}, unwanted: {}}", "--yes")
	const tail = "tail?q=*&timeout=1s&dataset=payments"
	cursor := cursorOf(t, c, tail)
	for _, dataset := range []string{"default", "debug", "payments", "unwanted"} {
		sendTo(c, dataset, "one key")
	}
	const next = "datasets: {default: {retention: 2s}, payments: {retention: 400d}, debug: {retention: 1s}, audit: {retention: 1d}}"
	preview := applySettings(t, c, next)
	for _, want := range []string{"every line of the dataset default that", "every line of the dataset debug that", "every line of the dataset unwanted (10 now)"} {
		if !strings.Contains(preview, want) || strings.Contains(preview, "dataset payments") || strings.Contains(preview, "dataset audit") {
			t.Errorf("the preview lacks %q, or has too much: %s", want, preview)
		}
	}
	expectCounts(t, c, map[string]int{"default": 10, "debug": 10, "payments": 10, "unwanted": 10})

	applySettings(t, c, next, "--yes")
	clustertest.Eventually(t, "the other datasets to leave every node", func() error {
		backup := filepath.Join(t.TempDir(), "backup")
		if got := countsByDataset(t, c); !maps.Equal(got, map[string]int{"payments": 10}) {
			return fmt.Errorf("the lines are %v", got)
		}
		if out := mustSucceed(t, c, "backup", backup); !strings.Contains(out, "10 lines") {
			return errors.New(out)
		}
		return nil
	})
	if _, body := read(t, c, tail+"&cursor="+cursor); strings.Count(body, `"dataset":"payments"`) != 10 || strings.Contains(body, `"gaps"`) {
		t.Errorf("a tail that crosses what other datasets have left gives %s", body)
	}
	c.Stop()
	c.Reopen()
	applySettings(t, c, "datasets: {payments: {}, unwanted: {}}", "--yes")
	sendTo(c, "unwanted", "another key")
	clustertest.Eventually(t, "only the new lines of a dataset that is added again", func() error {
		if got := countsByDataset(t, c); !maps.Equal(got, map[string]int{"payments": 10, "unwanted": 10}) {
			return fmt.Errorf("the lines are %v", got)
		}
		return nil
	})
}

func TestStatusTellsOfEachDataset(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	applySettings(t, c, "datasets: {payments: {retention: 400d}, noisy: {quota: 1MB/d}}", "--yes")
	sendTo(c, "payments", "one key")
	c.Ingest(client.IngestRequest{Body: bytes.Repeat([]byte("noise\n"), 10_000), Params: url.Values{"dataset": {"noisy"}}})
	_, err := c.Client().Ingest(t.Context(), client.IngestRequest{Body: []byte("lost\n"), Params: url.Values{"dataset": {"paymnts"}}})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("an unknown dataset gets %v", err)
	}
	for _, want := range []string{
		`The sender \S+ is told to try again, since there is no dataset "paymnts"`, `The dataset noisy is over its quota of 1MB/d`,
		`default +off +0 +0 B `, `payments +400d +10 +[1-9]`, `noisy +off +10000 .* 1MB/d, slowed`,
	} {
		clustertest.Eventually(t, want, func() error {
			if status := c.Run("status").Stdout; !regexp.MustCompile(want).MatchString(status) {
				return errors.New(status)
			}
			return nil
		})
	}
	sendTo(c, "default", "one key")

	applySettings(t, c, "datasets: {payments: {retention: 400d}, noisy: {}}", "--yes")
	sendTo(c, "noisy", "one key")
}

func TestAnOpenTailFollowsADatasetThatIsAdded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	tails := map[int]*bufio.Scanner{} // by the lines of payments that each owes
	for want, datasets := range map[int]string{10: "", 0: "default"} {
		response, err := http.Get(c.URL() + "/api/v1/tail?timeout=2m&dataset=" + datasets)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		tails[want] = bufio.NewScanner(response.Body)
		for tails[want].Scan() && strings.Contains(tails[want].Text(), `"missing"`) { // until it has its place in the shard
			continue
		}
	}
	applySettings(t, c, "datasets: {payments: {}}", "--yes")
	sendTo(c, "payments", "one key")
	sendTo(c, "default", "one key")
	for want, tail := range tails {
		got := map[string]int{}
		for got["default"]+got["payments"] < 10+want && tail.Scan() {
			var l api.Line
			_ = json.Unmarshal(tail.Bytes(), &l) // A checkpoint has no dataset.
			got[l.Dataset]++
		}
		if got["payments"] != want || got["default"] != 10 {
			t.Errorf("a tail that owes %d lines of payments shows %v", want, got)
		}
	}
}

// With control down, the gateway goes by its saved map until it has asked the nodes.
func TestAGatewayThatHasMissedADatasetIsNotCompleteWithoutIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Gateways: 2})
	stale := c.Gateways[1]
	stale.Stop()
	applySettings(t, c, "datasets: {payments: {}}", "--yes")
	sendTo(c, "payments", "one key")
	clustertest.KillAll(c.Controls)
	stale.Start()
	var count struct {
		Total   int
		Summary api.Summary
	}
	clustertest.Eventually(t, "a complete count", func() error {
		response, err := http.Get(stale.URL + "/api/v1/count?from=2000-01-01T00:00:00Z&to=2200-01-01T00:00:00Z")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&count) != nil || count.Summary.Status != api.Complete {
			return fmt.Errorf("%s: %+v", response.Status, count)
		}
		return nil
	})
	if count.Total != 10 {
		t.Errorf("a complete count has %d lines, of %v", count.Total, count.Summary.Datasets)
	}
}
