package search

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestNoStageReadsAListThatWasCut(t *testing.T) {
	t.Parallel()
	r, values := newRig(t, rigConfig{shards: 1}), make([]string, 101)
	for i := range values {
		values[i] = fmt.Sprint(i)
	}
	r.saveValues(0, values)
	for _, q := range []string{
		"* | stats values(v) as l | where l:99",
		"* | stats values(v) as l | where 99",
		"* | stats values(v) as a | rename a as l | where NOT l:99",
		"* | stats values(v) as l | stats count() if (l:99)",
		"* | stats values(v) as l | stats count() by l",
		"v:in(* | stats values(v) as l | fields l)",
	} {
		if status, body := r.get("stats", "q", q); status != http.StatusBadRequest || !strings.Contains(string(body), "the list l was cut") {
			t.Errorf("%s: %d %.100s", q, status, body)
		}
	}
	for q, want := range map[string]float64{
		"* | stats values(v) as l, count() as n | where n:>1 | stats sum(n) as n": 101,
		"v:<100 | stats values(v) as l, count() as n | where l:99":                100,
	} {
		expectEveryRow(t, r.stats("q", q), 1, "n", want)
	}
}

func TestASubqueryGivesTheElementsOfAList(t *testing.T) {
	t.Parallel()
	r, pairs := newRig(t, rigConfig{shards: 1}), make([]string, 5001)
	for i := range pairs {
		pairs[i] = fmt.Sprintf(`["same","x%d","y%d"]`, i, i)
	}
	r.saveValues(0, append(pairs, "1", "2", "3", `[1,"z"]`))
	for q, want := range map[string]float64{
		"v:in(v:(2 OR 3) | stats values(v) as l | fields l)": 2,
		"v:in(v:z | fields v)":                               2,
		"v:in(v:same | limit 4999 | fields v)":               5001,
	} {
		expectEveryRow(t, r.stats("q", q, "timeout", "1m"), 1, "count()", want)
	}
	if status, body := r.get("stats", "q", "v:in(v:same | fields v)", "timeout", "1m"); status != http.StatusBadRequest {
		t.Errorf("10,003 elements: %d %.100s", status, body)
	}
}
