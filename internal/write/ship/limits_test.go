package ship

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestTheGatewayTakesWhateverALineHolds(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	hole := strings.Repeat("\x00", 6<<20)
	var members strings.Builder
	for n := range 20_000 {
		fmt.Fprintf(&members, `"%d":1,`, n)
	}
	nested := `{"` + strings.Repeat("k", 200) + `":{` + members.String() + `"last":1}}`
	for name, text := range map[string]string{
		"pairs":           "ts=2027-01-05T10:00:00Z level=info event=pay" + hole + "x",
		"columns":         "#Fields: date time event\n2027-01-05 10:00:00 pay" + hole + "x",
		"nested":          nested,
		"nested, in text": "2027-01-05T10:00:00Z INFO " + nested,
		"a long prefix":   `{"` + strings.Repeat("k", 30_000) + `":{` + members.String() + `"last":1}}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			r.appendText("app.log", tied("before")+text+"\n"+tied("after"))
			r.ship()
			if got := r.store.Messages(); len(got) < 3 || !slices.Contains(got, "before") || !slices.Contains(got, "after") {
				t.Errorf("stored %.12q", got)
			}
		})
	}
}

func TestAnAddedFieldNeverBecomesTheMessage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"log", "msg"} {
		r := newRig(t, "app.log")
		r.config.Fields = []line.Field{{Name: name, Value: "access"}}
		r.appendText("app.log", `{"time":1799143200,"status":200}`+"\n")
		r.ship()
		record := r.store.Records()[0]
		if value, _ := record.Field(name); value != "access" || record.Message != "" {
			t.Errorf("%s: stored %+v", name, record)
		}
	}
}
