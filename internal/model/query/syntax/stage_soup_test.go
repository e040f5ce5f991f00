package syntax

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Queries that are a few edits away from sound ones never panic. Those that parse can be spelled, sent and run.
func TestMangledStages(t *testing.T) {
	sound := []string{
		`a:in( b:1 | sort by c desc , d | limit 3 | fields a ) | math - ( a + 1s ) * abs( "c d" ) as e , 2 as f | rename e as g | fields g , f`,
		`* | stats count() if ( a OR b:>1 ) as n , p99(b) , last( c ) by bin( d , 10 ) as e , f | where p99(b)>1 | top 3 | stats sum( n ) by e | limit 2`,
		`a:in( * | stats max(time) as t by a | math t / 2 as u | sort by u | rename a as b | fields b ) | json | where c:in( | fields c )`,
	}
	words := strings.Fields(strings.Join(sound, " ") + ` "" time message é \ $" 1e999 |`)
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		parts := strings.Fields(sound[random.IntN(len(sound))])
		for range random.IntN(3) {
			parts[random.IntN(len(parts))] = []string{"", words[random.IntN(len(words))]}[random.IntN(2)]
		}
		source := strings.Join(parts, " ")
		if random.IntN(3) == 0 {
			source = source[:random.IntN(len(source))]
		}
		q, err := Parse(source)
		if err != nil {
			continue
		}
		q.Hints()
		q.Match(&line.Record{Message: source})
		if again, err := Parse(q.String()); err != nil || again.String() != q.String() {
			t.Fatalf("%s is spelled %s: %v", source, q.String(), err)
		}
		if len(q.Subqueries()) > 0 {
			continue
		}
		encoded, err := q.Encode()
		if err == nil {
			_, err = encoded.Decode()
		}
		if err != nil {
			t.Fatalf("%s: %v", source, err)
		}
	}
}
