package spanning

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	random "math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var (
	seedFlag  = flag.Uint64("seed", 0, "picks the lines and the questions (default: a fresh one)")
	questions = flag.Int("questions", 25, "how many of each kind")
	lineCount = flag.Int("lines", 6000, "how many in the two clusters together")
)

type world struct {
	eu, us, both *clustertest.Cluster
}

func TestTwoClustersAnswerAsOneThatHasAllTheirLines(t *testing.T) {
	t.Parallel()
	seed := *seedFlag
	if seed == 0 {
		seed = 1 + random.Uint64N(1e9)
	}
	t.Log("-seed", seed)
	var w world
	w.eu, w.us = clustertest.StartPair(t, clustertest.Options{InMemory: true, Shards: 2}, clustertest.Options{InMemory: true, Shards: 5, Gateways: 2})
	w.both = clustertest.Start(t, clustertest.Options{InMemory: true})
	w.fill(t, drawer{random.New(random.NewPCG(seed, 0))})
	for i, k := range kinds {
		t.Run(k.name, func(t *testing.T) {
			d, answered := drawer{random.New(random.NewPCG(seed, uint64(1+i)))}, 0
			for range *questions {
				asker := pick(d, w.eu.Gateways[0], w.us.Gateways[0], w.us.Gateways[1])
				if w.compare(t, k, asker.URL, pick(d, "*", "*", "eu,us", "us,eu", "us", "eu"), k.draw(d)) {
					answered++
				}
			}
			t.Log(answered, "answers agree")
			if answered <= *questions/2 {
				t.Errorf("only %d of %d questions had an answer", answered, *questions)
			}
		})
	}
	t.Run("ties", func(t *testing.T) { checkTies(t, w.eu, w.us) })
}

func (w world) fill(t *testing.T, d drawer) {
	for _, c := range []*clustertest.Cluster{w.eu, w.us, w.both} {
		c.SetDatasets("audit")
	}
	for number := 0; number < *lineCount; {
		origin, home := "us", w.us
		if d.IntN(5) < 2 {
			origin, home = "eu", w.eu
		}
		var body bytes.Buffer
		for range 1 + d.IntN(*lineCount/25) {
			number++
			if err := json.NewEncoder(&body).Encode(d.line(number, origin)); err != nil {
				t.Fatal(err)
			}
		}
		request := client.IngestRequest{Body: body.Bytes(), Key: rand.Text(), Params: url.Values{"dataset": {pick(d, "default", "default", "audit")}}}
		home.Ingest(request)
		w.both.Ingest(request)
	}
}

// compare follows the cursors for a few pages. It reports whether the question had an answer, and the right one.
func (w world) compare(t *testing.T, k kind, gateway, clusters string, form url.Values) bool {
	const pages = 3
	narrowed, selector := "", ""
	if len(clusters) == 2 {
		narrowed, selector = "origin:="+clusters+" ", `origin="`+clusters+`", `
	}
	spanning := with(rewritten(form, scope, "", "SELECTOR", ""), "cluster", clusters)
	whole := rewritten(form, scope, narrowed, "SELECTOR", selector, originField, "origin")
	for page := range pages {
		got, want := askUntilComplete(t, gateway, k.path, spanning), askUntilComplete(t, w.both.URL(), k.path, whole)
		if got.code == http.StatusBadRequest && want.code == got.code {
			return false
		}
		if home := map[string]*clustertest.Cluster{"eu": w.eu, "us": w.us}[clusters]; home != nil && listOfNames(want) != nil {
			// No filter narrows the oracle's list of names, so the chosen cluster's own stands in.
			listOfNames(want)["names"] = listOfNames(askUntilComplete(t, home.URL(), k.path, spanning))["names"]
		}
		problem := difference(got, want)
		if problem == "" && narrowed == "" {
			problem = flawInVerdict(got)
		}
		if problem != "" {
			t.Errorf("page %d of %s %v: %s", page, k.path, spanning, problem)
			return false
		}
		if got.summary().Next == "" || k.name == "overview" {
			break
		}
		spanning, whole = with(spanning, "cursor", got.summary().Next), with(whole, "cursor", want.summary().Next)
		if want.summary().Next == "" { // Either may have a cursor to an empty page.
			break
		}
	}
	return true
}

// listOfNames returns the part of a reply that has the fields' names, or nil.
func listOfNames(r reply) map[string]any {
	for _, record := range r.records {
		if part, ok := record["fields"].(map[string]any); ok && record["id"] == nil {
			record = part
		}
		if record["names"] != nil {
			return record
		}
	}
	return nil
}

func rewritten(form url.Values, pairs ...string) url.Values {
	changed := url.Values{}
	for name, values := range form {
		for _, value := range values {
			changed.Add(name, strings.NewReplacer(pairs...).Replace(value))
		}
	}
	return changed
}

// askUntilComplete allows for a busy machine.
func askUntilComplete(t *testing.T, gateway, path string, form url.Values) (r reply) {
	for range 3 {
		r = ask(t, gateway, path, form)
		if r.isComplete() || r.code == http.StatusBadRequest {
			break
		}
		t.Logf("%s %v: HTTP %d, %+v", path, form, r.code, r.summary().Missing)
	}
	return r
}

func difference(got, want reply) string {
	if !got.isComplete() || !want.isComplete() || len(want.records) == 0 {
		return fmt.Sprintf("HTTP %d %.400s\nthe oracle: HTTP %d %.400s", got.code, got.body[max(0, len(got.body)-400):], want.code, want.body)
	}
	for i := range max(len(got.records), len(want.records)) {
		a, b := spell(got.records, i), spell(want.records, i)
		if a == b {
			continue
		}
		at := 0
		for at < min(len(a), len(b)) && a[at] == b[at] {
			at++
		}
		at = max(0, at-150)
		return fmt.Sprintf("record %d of %d (the oracle has %d) has\n %.400s\nand not\n %.400s", i, len(got.records), len(want.records), a[at:], b[at:])
	}
	return ""
}

func spell(records []map[string]any, i int) string {
	if i >= len(records) {
		return "nothing"
	}
	text, _ := json.Marshal(essence(records[i]))
	return strings.ReplaceAll(string(text), originField, "origin")
}

// essence leaves out what depends on where the lines lie.
func essence(value any) any {
	switch value := value.(type) {
	case []any:
		kept := make([]any, len(value))
		for i, element := range value {
			kept[i] = essence(element)
		}
		return kept
	case map[string]any:
		kept := map[string]any{}
		for name, member := range value {
			kept[strings.ReplaceAll(name, originField, "origin")] = essence(member)
		}
		var places []string
		switch {
		case value["id"] != nil:
			places = []string{"id", "shard", "cluster"}
		case value["answered"] != nil:
			places = []string{"answered", "clusters", "hints", "next", "stats"}
		case value["pattern"] != nil:
			places = []string{"sample", "sample_cut", "query"}
		case value["resultType"] != nil:
			places = []string{"stats"}
		}
		for _, name := range append(places, "unlisted_at_most") {
			delete(kept, name)
		}
		return kept
	}
	return value
}

// flawInVerdict checks what only an answer of both clusters has.
func flawInVerdict(r reply) string {
	for _, l := range r.lines {
		if l.Cluster != l.Fields["origin"] {
			return fmt.Sprintf("a line of %s has the cluster %q", l.Fields["origin"], l.Cluster)
		}
	}
	return flawInClusters(r)
}

func flawInClusters(r reply) string {
	for _, s := range r.summaries {
		var said []string
		for _, c := range s.Clusters {
			said = append(said, fmt.Sprint(c.Name, " ", c.Status, c.Answered, c.Missing))
		}
		if want := []string{"eu complete[0 1] []", "us complete[0 1 2 3 4] []"}; !slices.Equal(said, want) || s.Status != api.Complete || len(s.Missing) > 0 {
			return fmt.Sprintf("the verdict is %+v", s)
		}
	}
	return ""
}
