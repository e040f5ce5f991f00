package parse_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func TestEveryPieceOfALineHasTheFieldsOfItsStart(t *testing.T) {
	long := strings.Repeat("word ", parse.MaxLineBytes/4)
	for _, text := range []string{`{"level":"debug","service":"pay","card":"4111","msg":"` + long + "\"}\n", `level=debug service=pay msg="` + long + "\"\n"} {
		for _, r := range convert(t, text, 1<<20) {
			_, leaks := r.Field("card")
			level, _ := r.Field("level")
			if service, _ := r.Field("service"); level != "debug" || service != "pay" || leaks {
				t.Fatalf("a piece of %.20s has %.80v", text, r.Fields)
			}
		}
	}
}

func TestAMaskReachesAcrossTwoPieces(t *testing.T) {
	known.Bug(t, "bug-mask-misses-text-across-pieces.md", func(t *testing.T) {
		program, err := rules.Compile([]rules.Rule{{Mask: `Bearer \S+`}})
		if err != nil {
			t.Fatal(err)
		}
		text := strings.Repeat("w", parse.MaxLineBytes-12) + " Bearer hunter2\n"
		records := convert(t, text, len(text))
		last := &records[len(records)-1]
		if program.NewRun().Apply(last); strings.Contains(fmt.Sprint(last), "hunter2") {
			t.Errorf("the last piece is %.80v", last)
		}
	})
}

func TestARuleOnAnyFieldTakesEveryPiece(t *testing.T) {
	known.Bug(t, "bug-rules-miss-pieces-by-other-fields.md", func(t *testing.T) {
		program, err := rules.Compile([]rules.Rule{{Match: "path:=/healthz", Drop: true}})
		if err != nil {
			t.Fatal(err)
		}
		text := `{"path":"/healthz","msg":"` + strings.Repeat("word ", parse.MaxLineBytes/4) + "\"}\n"
		run, records := program.NewRun(), convert(t, text, len(text))
		for i := range records {
			run.Apply(&records[i])
		}
		if run.Hits[0] != len(records) {
			t.Errorf("the rule takes %d of %d parts", run.Hits[0], len(records))
		}
	})
}
