package parse_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// A layout is a line's head: a time in Go's notation, then what follows it. NAME stands for a logger's name.
type layout struct {
	before, time, after string
	zone                *time.Location
}

var (
	istanbul, delhi = time.FixedZone("", 3*3600), time.FixedZone("", 5*3600+1800)

	layouts = []layout{
		{"", time.DateTime, " ", time.UTC},
		{"", "2006/01/02 15:04:05.000000", " ", time.UTC},
		{"", "2006-01-02T15:04:05.000Z", " ", time.UTC},
		{"", "2006-01-02T15:04:05.000000-07:00", " ", delhi},
		{"", "2006-01-02T15:04:05-07:00", " alpha backup: ", istanbul},
		{"", "2006-01-02 15:04:05 -07", " ", istanbul},
		{"", "2006-01-02 15:04:05 -0700", " ", delhi},
		{"", "2006-01-02 15:04:05.000 -07", " [7] LOG:  ", istanbul},
		{"", "02 Jan 2006 03:04:05 PM", " ", time.UTC},
		{"", "Jan _2 15:04:05", " ", time.UTC},
		{"", "Jan _2 15:04:05", " web-1 app[7]: ", time.UTC},
		{"", "2006-01-02 15:04:05,000", " - NAME - WARNING - ", time.UTC},
		{"", "2006-01-02 15:04:05,000", " - ERROR - NAME - ", time.UTC},
		{"", time.DateTime, " [NAME] INFO ", time.UTC},
		{"", time.DateTime, " [error] ", time.UTC},
		{"[", time.DateTime, "] INFO ", time.UTC},
		{"WARN worker: ", time.DateTime, " up ", time.UTC},
		{"INFO ", "", "", nil},
		{"ERROR:NAME:", "", "", nil},
		{"", "15:04:05.000", " [main] ERROR ", time.UTC},
	}
	loggers = []string{"shop", "alert", "TRACE", "error", "Error Handler"}
	// headWords may all be taken for part of a head.
	headWords = []string{
		"+12", "-03", "+1000", "-05:30", "+10%", "-12.5", "UTC+2", "EST", "CET", "Europe/Paris", "PM", "am", "2019", "Unhandled", "rejection:", "order-77", "failed:",
		"backup:", "eta=2026-12-15T03:00:00Z", "2026-12-15T03:00:00Z", "2026-12-15 03:00:00", "pallets", "at", `{"date":"2026-12-02T08:00:00Z"}`,
		`{"time":"2026-12-31T20:00:00Z","msg":"m"}`,
	}
	levelWords = []string{"ERROR", "INFO", "[warn]", "TRACE"}
)

func describe(r line.Record) string {
	level, _ := r.Field("level")
	host, _ := r.Field("host")
	return fmt.Sprintf("%s level=%s host=%s", time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano), level, host)
}

// A layout with no level leaves it to the message to name one, so those messages have none.
func TestNoMessageChangesWhatItsLayoutSays(t *testing.T) {
	routes := map[string]func(string) []line.Record{
		"a request": func(text string) []line.Record {
			records, _ := intaketest.Decode(t, func(b *normal.Builder, body string) error { b.JSONLines(body); return nil }, text)
			return records
		},
		"a file": func(text string) []line.Record {
			return convertWith(t, new(parse.Parser), text, len(text), line.Field{Name: "host", Value: "here"})
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		l := rapid.SampledFrom(layouts).Draw(t, "layout")
		words := headWords
		if head := l.before + l.after; strings.ToLower(head) != head || strings.Contains(head, "error") {
			words = append(levelWords, words...)
		}
		message := strings.Join(rapid.SliceOfN(rapid.SampledFrom(words), 1, 4).Draw(t, "message"), " ")
		logger, odd := rapid.SampledFrom(loggers).Draw(t, "logger"), rapid.IntRange(0, 8).Draw(t, "odd")
		start := intaketest.Arrival.Truncate(time.Hour).Add(-rapid.SampledFrom([]time.Duration{0, 3 * time.Hour, 100 * time.Hour}).Draw(t, "age"))
		write := func(oddLogger, oddMessage string) (text string) {
			for i := range 9 {
				logger, message, written := "shop", "truck arrived", ""
				if i == odd {
					logger, message = oddLogger, oddMessage
				}
				if l.zone != nil {
					written = start.Add(time.Duration(i-odd) * time.Second).In(l.zone).Format(l.time)
				}
				text += strings.Replace(l.before+written+l.after, "NAME", logger, 1) + message + "\n"
			}
			return text
		}
		for name, read := range routes {
			plain, got := read(write("shop", "truck arrived")), read(write(logger, message))
			for i := range plain {
				if want := describe(plain[i]); describe(got[i]) != want {
					t.Fatalf("in %s, %q has %s, and not %s", name, got[i].Message, describe(got[i]), want)
				}
			}
		}
	})
}
