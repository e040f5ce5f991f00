package parse_test

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func TestARoundDateInAPayloadIsAFieldOnTheQuarterHourToo(t *testing.T) {
	known.Bug(t, "bug-round-payload-date-moves-a-line.md", func(t *testing.T) {
		const payload, fields = ` ERROR failed {"date":"2027-01-02T08:00:00Z"}`, "|date=2027-01-02T08:00:00Z|level=ERROR"
		expect(t, at+" stdout F 11:00:00.000 [main]"+payload, at+"|11:00:00.000 [main]"+payload+fields+"|stream=stdout")
	})
}

func TestALayoutFindsALinesTimeBesideAnotherUnderAUsualName(t *testing.T) {
	known.Bug(t, "bug-time-format-yields-to-a-usual-name.md", func(t *testing.T) {
		layout, err := stamp.NewLayout("%d/%m/%Y %H:%M:%S")
		if err != nil {
			t.Fatal(err)
		}
		expectTimes(t, &parse.Parser{Zone: time.UTC, TimeLayout: layout}, `{"logged":"05/01/2027 10:00:00","t":1700000000}`, at)
	})
}
