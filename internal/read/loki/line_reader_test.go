package loki

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
)

func TestTheLineReaderAgreesWithPackageJSON(t *testing.T) {
	pieces := []string{"", "a", "B", `\`, `"`, `":"`, "}", "\n", "\x1b", "é", "\xff", ".", "level", `"fields":{`}
	text := func() string { return pieces[rand.IntN(len(pieces))] + pieces[rand.IntN(len(pieces))] }
	reader, asLabels := newLineReader(new(query.Plan)), (&query.Plan{Stages: []query.LineStage{new(query.AsLabels)}}).NewPipeline(nil)
	for range 5000 {
		stored := line.Record{Time: rand.Int64N(200e9) - 100e9, Message: text()}
		for range rand.IntN(6) {
			name := "a"[:rand.IntN(2)] + text()
			if _, has := stored.Field(name); !has && name != "" {
				stored.Fields = append(stored.Fields, line.Field{Name: name, Value: text()})
			}
		}
		record := new(serve.Renderer).Append(nil, 0, "default", line.ID{}, &stored)
		var sent struct {
			Message string
			Fields  map[string]string
		}
		if err := json.Unmarshal(record, &sent); err != nil {
			t.Fatal(err)
		}
		var decoded line.Record
		for name, value := range sent.Fields {
			decoded.Fields = append(decoded.Fields, line.Field{Name: name, Value: value})
		}
		asLabels.Run(&decoded)
		agrees := false
		err := reader.each(record, func(r *line.Record) {
			agrees = r.Time == stored.Time && r.Message == sent.Message && maps.Equal(mapOf(r.Fields), mapOf(decoded.Fields))
		})
		if err != nil || !agrees {
			t.Fatalf("%s was misread (%v)", record, err)
		}
		if cut := record[:1+rand.IntN(bytes.IndexByte(record, '}'))]; reader.each(cut, func(*line.Record) {}) == nil {
			t.Fatalf("%s was taken for a whole line", cut)
		}
	}
}

func mapOf(fields []line.Field) map[string]string {
	all := map[string]string{}
	for _, f := range fields {
		all[f.Name] = f.Value
	}
	return all
}

func BenchmarkAThousandEntries(b *testing.B) {
	var records []byte
	for i := range 1000 {
		r := line.Record{Time: int64(i) * 1e7, Message: "payment failed for order 133-9307: ledger timeout after 7980 ms"}
		for k := range 23 {
			if k < 19 || i>>(k-19)&1 == 0 {
				r.Fields = append(r.Fields, line.Field{Name: fmt.Sprint("kubernetes.label.", k), Value: "payments-47vxg84bdz-pwlh4-faad6f9c-fab3"[k:]})
			}
		}
		records = new(serve.Renderer).Append(records, 0, "default", line.ID{}, &r)
	}
	text := make([]byte, 0, bufferBytes)
	for b.Loop() {
		s := &streams{byLabels: map[string]*stream{}, reader: newLineReader(new(query.Plan)), category: "parsed", text: text}
		s.reader.isOfStream = func(label string) bool { return label == query.ServiceLabel }
		if err := s.addAll(records); err != nil {
			b.Fatal(err)
		}
	}
}
