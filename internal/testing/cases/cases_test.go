package cases

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The bounds of "all time".
const earliest, latest = "2000-01-01T00:00:00Z", "2100-01-01T00:00:00Z"

// testCase is an element of cases.json, which testdata/README.md explains.
type testCase struct {
	Name, How, File, Path, Type, Right string
	Flags, Steps                       []string
	OrSays                             string `json:"or_says"`
	Checks                             []check
}

type check struct {
	Q, From, To          string
	Count                int
	Time                 time.Time
	Level, Host, Message string
	CSV                  [][]string
	OrStatus             int  `json:"or_status"`
	OrHint               bool `json:"or_hint"`
}

// TestOnACluster shares one cluster among everything that needs one.
func TestOnACluster(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	t.Run("cases", func(t *testing.T) { testCases(t, cluster) })
	t.Run("time flags", func(t *testing.T) { testTimeFlags(t, cluster) })
	t.Run("routes", func(t *testing.T) { testRoutes(t, cluster) })
}

func testCases(t *testing.T, cluster *clustertest.Cluster) {
	cases := slices.Concat(readCases(t, "testdata"), readCases(t, "testdata/meaning"))
	// All are sent before any is checked, so that each is found among the others.
	said := map[string]string{}
	for _, c := range cases {
		if _, sent := said[c.File]; !sent {
			said[c.File] = send(t, cluster, c)
		}
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			var err error
			for _, k := range c.Checks {
				err = errors.Join(err, k.run(t, cluster))
			}
			name := filepath.Base(c.File)
			explained := strings.Contains(said[c.File], name) && strings.Contains(strings.ReplaceAll(said[c.File], name, ""), c.OrSays)
			if err != nil && (c.OrSays == "" || !explained) {
				t.Errorf("right is: %s\n%v\n%s", c.Right, err, said[c.File])
			}
		})
	}
}

func readCases(t *testing.T, dir string) (cases []testCase) {
	decoder := json.NewDecoder(strings.NewReader(readFile(t, filepath.Join(dir, "cases.json"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&cases); err != nil || len(cases) == 0 {
		t.Fatalf("%s has %d cases: %v", dir, len(cases), err)
	}
	for i := range cases {
		cases[i].File = filepath.Join(dir, cases[i].File)
	}
	return cases
}

// search returns every line that matches, the oldest first.
func search(t *testing.T, cluster *clustertest.Cluster, q, from, to string) ([]api.Line, *api.Summary, error) {
	if from == "" {
		from, to = earliest, latest
	}
	request := client.SearchRequest{Query: q, From: from, To: to, Timeout: time.Minute}
	lines, summary, err := cluster.Client().SearchAll(t.Context(), request)
	if err == nil && summary.Status != api.Complete {
		err = fmt.Errorf("the answer is %s", summary.Status)
	}
	slices.SortStableFunc(lines, func(a, b api.Line) int { return a.Time.Compare(b.Time) })
	return lines, summary, err
}

func (k check) run(t *testing.T, cluster *clustertest.Cluster) error {
	lines, summary, err := search(t, cluster, k.Q, k.From, k.To)
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case refused && refusal.StatusCode == k.OrStatus:
		return nil
	case err != nil:
		return fmt.Errorf("%s: %w", k.Q, err)
	case len(lines) != k.Count && k.OrHint && len(summary.Hints) > 0:
		return nil
	case len(lines) != k.Count:
		return fmt.Errorf("%s: found %d lines, want %d: %.600s", k.Q, len(lines), k.Count, fmt.Sprint(lines))
	case len(lines) == 0:
		return nil
	}
	first := lines[0]
	if !k.Time.IsZero() && !first.Time.Equal(k.Time) ||
		k.Level != "" && !strings.EqualFold(first.Fields["level"], k.Level) ||
		k.Host != "" && first.Fields["host"] != k.Host ||
		k.Message != "" && first.Message != k.Message {
		return fmt.Errorf("%s: found %.600s, want %+v", k.Q, fmt.Sprint(first), k)
	}
	if k.CSV != nil {
		return k.compareCSV(cluster)
	}
	return nil
}

func (k check) compareCSV(cluster *clustertest.Cluster) error {
	result := cluster.Run("search", "--from", earliest, "--to", latest, "-o", "csv", "--fields", strings.Join(k.CSV[0], ","), k.Q)
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(result.Stdout, "\ufeff"))).ReadAll()
	if err != nil || !slices.EqualFunc(rows, k.CSV, slices.Equal) {
		return fmt.Errorf("%s: the rows are %q, want %q: %s", k.Q, rows, k.CSV, result.Stderr)
	}
	return nil
}
