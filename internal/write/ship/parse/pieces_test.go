package parse_test

import (
	"strings"
	"testing"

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
