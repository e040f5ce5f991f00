package gen

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func beyondASCII(text string) bool { return utf8.RuneCountInString(text) < len(text) }

// BenchmarkTraits gives the statistics by which the shapes are compared with real logs. Each is of the messages
// of 100,000 lines, except for the columns, which are the field names that a gateway makes of those lines.
//
//	SHARDLIGHT_REAL_LOGS=DIR go test ./internal/demo/gen -run '^$' -bench Traits -benchtime 1x
func BenchmarkTraits(b *testing.B) {
	for _, shape := range WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			for b.Loop() {
				reportTraits(b, workload(shape))
			}
		})
	}
}

func reportTraits(b *testing.B, g *Generator) {
	packer, err := zstd.NewWriter(nil)
	if err != nil {
		b.Fatal(err)
	}
	var lengths []int
	var bytes, packed, sent, words, numbers, accented float64
	uses, columns := map[string]int{}, map[string]bool{}
	for batch := range g.Batches(noon, noon.Add(50*time.Second)) {
		body := string(batch.AppendJSON(nil))
		stored, err := intaketest.Decode(b, func(to *normal.Builder, body string) error { to.JSONLines(body); return nil }, body)
		if err != nil {
			b.Fatal(err)
		}
		var text []byte
		for _, r := range stored {
			text, lengths = append(append(text, r.Message...), '\n'), append(lengths, len(r.Message))
			for _, word := range strings.FieldsFunc(strings.ToLower(r.Message), func(r rune) bool { return !isWordRune(r) }) {
				uses[word]++
				words++
				if strings.ContainsFunc(word, unicode.IsDigit) {
					numbers++
				}
			}
			for _, f := range r.Fields {
				columns[f.Name] = true
			}
			if beyondASCII(r.Message) {
				accented++
			}
		}
		bytes, packed, sent = bytes+float64(len(text)), packed+float64(len(packer.EncodeAll(text, nil))), sent+float64(len(body))
	}
	frequent := 0
	for _, n := range uses {
		if n >= len(lengths)/100 {
			frequent += n
		}
	}
	slices.Sort(lengths)
	lines := float64(len(lengths))
	for unit, value := range map[string]float64{
		"ns/op": 0, "JSON-B": sent / lines, "mean-B": bytes / lines, "p50-B": float64(lengths[len(lengths)/2]), "p99-B": float64(lengths[len(lengths)*99/100]),
		"zstd-ratio": bytes / packed, "words": words / lines, "distinct-words": float64(len(uses)), "%-with-digits": 100 * numbers / words,
		"%-frequent": 100 * float64(frequent) / words, "%-beyond-ASCII": 100 * accented / lines, "columns": float64(len(columns)),
	} {
		b.ReportMetric(value, unit)
	}
}
