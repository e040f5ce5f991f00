package oracle

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func TestOnlyRightlyReadPairsAreDropped(t *testing.T) {
	const message = `early=1 done item={"n":1} sql="SET a = 'b'" item={"n":2} item={"n":1}`
	for _, c := range []struct {
		message, name, value string
		dropped              bool
	}{
		{message, "sql", "SET a = 'b'", true},
		{message, "item", `["{\"n\":1}","{\"n\":2}"]`, true},
		{"a=1 b=2", "a", "1", true},
		{message, "sql", "SET", false},
		{message, "item", `{"n":1}`, false},
		{message, "item", `["{\"n\":2}","{\"n\":1}"]`, false},
		{message, "item", `["{\"n\":1}"]`, false},
		{message, "early", "1", false},
		{message, "host", "", false},
		{"done a=1", "a", "1", false},
		{"a=1 b=2\nc=3 d=4", "a", "1", true},
		{"a=1 b=2\nc=3 d=4", "d", "4", false},
	} {
		r := line.Record{Message: c.message, Fields: []line.Field{{Name: c.name, Value: c.value}}}
		if DropPairs(&r); (len(r.Fields) == 0) != c.dropped {
			t.Errorf("%+v: %v is left", c, r.Fields)
		}
	}
}

func TestAGatewayAddsOnlyTheFieldsThatAreExpected(t *testing.T) {
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for _, shape := range gen.AllShapes {
		if shape.OnlyFields() != nil {
			continue
		}
		wrong, config := 0, gen.Workload(shape, 5000)
		if shape == gen.Mixed { // Small batches reach every program.
			config.Senders = 1000
		}
		for batch := range gen.New(config).Batches(start, start.Add(4*time.Second)) {
			stored, err := intaketest.Decode(t, func(b *normal.Builder, body string) error { b.JSONLines(body); return nil }, string(batch.AppendJSON(nil)))
			if err != nil {
				t.Fatal(err)
			}
			for i, r := range stored {
				if shape.EndsInPairs() {
					DropPairs(&r)
				}
				if StampOf(&r) != StampOf(&batch.Records[i]) && wrong < 5 {
					wrong++
					t.Errorf("%s: %v is stored with %v", shape, batch.Records[i], r.Fields)
				}
			}
		}
	}
}

// The oracle would otherwise expect a line to match by a field that it rightly lacks.
func TestAGatewayAddsEveryFieldThatIsExpectedOfUntidyLines(t *testing.T) {
	check := func(body []byte) {
		stored, err := intaketest.Decode(t, func(b *normal.Builder, body string) error { b.JSONLines(body); return nil }, string(body))
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range stored {
			firstLine, _, _ := strings.Cut(r.Message, "\n")
			for name := range lastPairs(firstLine) {
				if !slices.ContainsFunc(r.Fields, func(f line.Field) bool { return f.Name == name || f.Name == name+"_original" }) {
					t.Fatalf("%q is stored without %q: %v", r.Message, name, r.Fields)
				}
			}
		}
	}
	check([]byte(`{"message":"done by=[auth] status=511788 https://example.com/file?ids=195028&as=retry"}`))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for batch := range gen.New(gen.Workload(gen.Untidy, 5000)).Batches(start, start.Add(20*time.Second)) {
		check(batch.AppendJSON(nil))
	}
}
