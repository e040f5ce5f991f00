package normal

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fastjson"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/intake/scan"
)

// BenchmarkContenders times each way to get a flat line's names and values.
func BenchmarkContenders(b *testing.B) {
	var builder Builder
	var fast fastjson.Parser
	var reader strings.Reader
	var decoder jsontext.Decoder
	unquote := func(raw []byte) string {
		if raw[0] != '"' {
			return builder.Arena.Keep(append(builder.Arena.Room(len(raw)), raw...))
		}
		text, _ := jsontext.AppendUnquote(builder.Arena.Room(len(raw)), raw)
		return builder.Arena.Keep(text)
	}
	contenders := map[string]func(text string){
		"scan": func(text string) { builder.AddJSON(text) },
		"std": func(text string) {
			var members map[string]any
			_ = json.Unmarshal(scan.Bytes(text), &members)
		},
		"jsontext": func(text string) {
			reader.Reset(text)
			decoder.Reset(&reader, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
			for _, _ = decoder.ReadToken(); decoder.PeekKind() == '"'; {
				raw, _ := decoder.ReadValue()
				name := unquote(raw)
				raw, _ = decoder.ReadValue()
				builder.Add(name, unquote(raw))
			}
		},
		"fastjson": func(text string) {
			value, _ := fast.Parse(text)
			value.GetObject().Visit(func(name []byte, v *fastjson.Value) {
				// The parser's memory is reused for the next line.
				raw := v.GetStringBytes()
				if raw == nil {
					raw = v.MarshalTo(nil)
				}
				builder.Add(builder.Arena.Keep(append(builder.Arena.Room(len(name)), name...)), builder.Arena.Keep(append(builder.Arena.Room(len(raw)), raw...)))
			})
		},
	}
	for _, shape := range []gen.Shape{gen.Fleet, gen.Long} {
		var batch gen.Batch
		gen.New(gen.Config{Seed: 1, Rate: 1000, Senders: 1, Shape: shape}).Append(&batch, 0, 1799143200)
		body := string(batch.AppendJSON(nil))
		for name, add := range contenders {
			b.Run(string(shape)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					builder.Arena.Reset()
					for text := range Lines(body) {
						add(text)
						builder.Discard()
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batch.Records)), "ns/line")
			})
		}
	}
}
