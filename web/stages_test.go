package web_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

//go:generate go test -run TestThePageHasTheListOfStages -write-stages

var writeStages = flag.Bool("write-stages", false, "write the page's list of stages")

func TestThePageHasTheListOfStages(t *testing.T) {
	t.Parallel()
	const path = "assets/search/stage-list.js"
	want := "// Written by go generate ./web, from the parser's lists.\n\n" +
		"/** @typedef {{name: string, form: string, note: string, typed: string, closing?: string, on_lines?: boolean, on_rows?: boolean}} Help */\n"
	for i, list := range [][]syntax.Help{syntax.Stages, syntax.Clauses, syntax.Functions} {
		want += fmt.Sprintf("\n/** @type {Help[]} */\nexport const %s = [\n", []string{"stages", "clauses", "functions"}[i])
		for _, h := range list {
			text, _ := json.Marshal(h) // It has only strings and booleans.
			want += "  " + string(text) + ",\n"
		}
		want += "];\n"
	}
	if *writeStages {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("%s is out of date, so run go generate ./web: %v", path, err)
	}
}
