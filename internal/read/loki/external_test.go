//go:build external

package loki_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// runScript runs a script beside the packages that .ci/setup.d/loki.sh installs. Its input and output are JSON.
func runScript(t *testing.T, name string, input, output any) {
	script, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := json.Marshal(input)
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", string(script))
	node.Dir, node.Stdin, node.Stderr = os.Getenv("LOKI_CLIENTS"), bytes.NewReader(text), t.Output()
	text, err = node.Output()
	if err != nil || json.Unmarshal(text, output) != nil {
		t.Fatalf("%s, in LOKI_CLIENTS=%q: %v %s", name, node.Dir, err, text)
	}
}

func TestARealClient(t *testing.T) {
	runScript(t, "client.mjs", start(t).URL(), new(bool))
}

func TestTheParserAgreesWithGrafanasGrammar(t *testing.T) {
	file, err := os.ReadFile("../../model/query/logql/testdata/queries.txt")
	if err != nil {
		t.Fatal(err)
	}
	var texts []string
	var want, sound []bool
	for row := range strings.Lines(string(file)) {
		verdict, text, _ := strings.Cut(row, "\t")
		texts, want = append(texts, text), append(want, verdict != "malformed")
	}
	d := newDice(t)
	d.forEditor = true
	for range 5 * *queries {
		text := pick(d, d.logs().text, d.metric(nil).text)
		texts, want = append(texts, text), append(want, true)
		if _, err := logql.Parse(text); err != nil {
			t.Error(text, err)
		}
		// Without one of its words, a query may be refused for its meaning. But what we take, the grammar must.
		words := strings.Split(text, " ")
		if i := d.IntN(len(words)); !slices.Contains([]string{"and", "or", "|"}, words[i]) {
			words[i] = ""
		}
		text = strings.Join(words, " ")
		if _, err := logql.Parse(text); err == nil {
			texts, want = append(texts, text), append(want, true)
		}
	}
	runScript(t, "grammar.mjs", texts, &sound)
	for i, text := range texts {
		if sound[i] != want[i] {
			t.Errorf("the grammar says %v of %s", sound[i], text)
		}
	}
}
