package cases

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// send delivers a case's file, and returns what the product said about it.
func send(t *testing.T, cluster *clustertest.Cluster, c testCase) string {
	content := readFile(t, c.File)
	switch {
	case c.How == "ingest":
		return post(t, cluster, cmp.Or(c.Path, "/api/v1/ingest"), cmp.Or(c.Type, "application/x-ndjson"), content)
	case c.How == "syslog":
		writeSyslog(t, cluster, content)
		return ""
	case c.Steps != nil:
		return shipThroughRotation(t, cluster, content)
	}
	path := writeFile(t, t.TempDir(), filepath.Base(c.File), content)
	return ship(cluster, t.TempDir(), path, c.Flags...)
}

func ship(cluster *clustertest.Cluster, state, path string, flags ...string) string {
	return cluster.Run(slices.Concat([]string{"ship", "--state", state, "--time-zone", "UTC"}, flags, []string{path})...).Stderr
}

// shipThroughRotation follows the steps of the one case that has some.
func shipThroughRotation(t *testing.T, cluster *clustertest.Cluster, content string) string {
	lines := slices.Collect(strings.Lines(content))
	dir, state := t.TempDir(), t.TempDir()
	path := writeFile(t, dir, "app.log", strings.Join(lines[:10], ""))
	said := ship(cluster, state, path)
	writeFile(t, dir, "app_1.log.gz", compress(t, lines[:15]))
	writeFile(t, dir, "app_2.log.gz", compress(t, lines[15:20]))
	must(t, os.Remove(path))
	writeFile(t, dir, "app.log", strings.Join(lines[20:], ""))
	return said + ship(cluster, state, path)
}

func compress(t *testing.T, lines []string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := io.WriteString(w, strings.Join(lines, ""))
	must(t, err)
	must(t, w.Close())
	return packed.String()
}

func post(t *testing.T, cluster *clustertest.Cluster, path, contentType, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.URL()+path, strings.NewReader(body))
	must(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	must(t, err)
	return fmt.Sprintf("%s: %s", response.Status, reply)
}

// writeSyslog returns once the lines are saved. Syslog has no acknowledgement,
// so it waits until they can be found.
func writeSyslog(t *testing.T, cluster *clustertest.Cluster, content string) {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Gateways[0].Syslog)
	must(t, err)
	defer conn.Close()
	before := countSyslog(t, cluster)
	_, err = io.WriteString(conn, content)
	must(t, err)
	clustertest.Eventually(t, "the syslog lines to be saved", func() error {
		if saved, sent := countSyslog(t, cluster)-before, strings.Count(content, "\n"); saved < sent {
			return fmt.Errorf("%d of %d are", saved, sent)
		}
		return nil
	})
}

// countSyslog counts the lines that came by syslog.
func countSyslog(t *testing.T, cluster *clustertest.Cluster) int {
	lines, _, err := search(t, cluster, "facility:*", "", "")
	must(t, err)
	return len(lines)
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	must(t, err)
	return string(content)
}

func writeFile(t *testing.T, dir, name, content string) (path string) {
	path = filepath.Join(dir, name)
	must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
