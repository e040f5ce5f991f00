package gateway_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestATokenIsCountedAndSlowedAlone(t *testing.T) {
	s := startSecured(t)
	noisy := s.mustRun("token", "create", s.dir, "noisy@shop", "--scope", "ingest")
	quiet, scraper := s.token("ingest"), s.token("metrics")
	call := func(method, path, token, body string) (status int, reply string) {
		r, _ := http.NewRequestWithContext(context.WithoutCancel(t.Context()), method, "https://"+s.addr(httpPort)+path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer "+token)
		response, err := s.http.Do(r)
		if err != nil {
			return 0, err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
	awaitMetric := func(want string) {
		clustertest.Eventually(t, want, func() error {
			if _, text := call(http.MethodGet, "/metrics", scraper, ""); !regexp.MustCompile(want).MatchString(text) {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
	}
	for _, bad := range [][]string{{"noisy@shop", "5"}, {"noisy@shop", "5Mb/s"}, {"noisy@shop", "2,5MB/s"}, {noisy, "5MB/s"}, {"noisy@shop"}} {
		if r := s.run(append([]string{"admin", "rate"}, bad...)...); r.Code == 0 || strings.Contains(r.Stderr, noisy) {
			t.Errorf("%q: %+v", bad, r)
		}
	}
	s.mustRun("admin", "rate", "noisy@shop", "1kB/s")
	if listed := s.mustRun("admin", "rate"); !strings.Contains(listed, "noisy@shop 1 kB/s") {
		t.Error(listed)
	}

	// The first request takes the rate 1,000 s to cover.
	line := "noisy " + strings.Repeat("x", 993) + "\n"
	if status, reply := call(http.MethodPost, "/api/v1/ingest", noisy, strings.Repeat(line, 1000)); status != http.StatusOK {
		t.Fatal(reply)
	}
	held := make(chan int)
	go func() {
		status := http.StatusServiceUnavailable
		for status == http.StatusServiceUnavailable {
			status, _ = call(http.MethodPost, "/api/v1/ingest", noisy, line)
		}
		held <- status
	}()
	awaitMetric(`token_slowed_seconds_total\{token="noisy@shop"\} [0.]*[1-9]`)
	if status, reply := call(http.MethodPost, "/api/v1/ingest", quiet, "quiet\n"); status != http.StatusOK {
		t.Error(reply)
	}
	awaitMetric(`token_lines_total\{token="ingest-user"\} 1\n`)
	awaitMetric(`token_bytes_total\{token="noisy@shop"\} 1e\+06\n`)
	s.awaitCount("noisy", "1000")
	for _, c := range []struct{ name, rate, warning string }{
		{"ingest-user", "1GB/s", ""},
		{"ingest-usr", "1GB/s", "The nearest name is ingest-user."},
		{"ingest-usr", "off", ""},
		{"ingest-user", "off", ""},
		{"nosy@shop", "off", "The nearest name is noisy@shop."},
	} {
		if said := s.mustRun("admin", "rate", c.name, c.rate); strings.Contains(said, "Warning") != (c.warning != "") || !strings.Contains(said, c.warning) {
			t.Errorf("%+v: %s", c, said)
		}
	}

	s.mustRun("admin", "rate", "noisy@shop", "off")
	if status := <-held; status != http.StatusOK {
		t.Errorf("the held request got %d", status)
	}
	s.awaitCount("noisy", "1001")
}
