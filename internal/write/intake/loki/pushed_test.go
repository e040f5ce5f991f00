package loki_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/write/intake/loki"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Batches get their bounds and IDs from the chunks, so the hidden fields must count in no size.
func FuzzKeepingTheTextChangesNothingElse(f *testing.F) {
	for _, text := range []string{"", "paid", "a=1 service=pay", `{"msg":"paid","user":"ann"}`, `{"ts":1700000400,"log":"a=1 b=\u003c","level":50,"a":{"b":null}}`, `{"msg":"","a":1,"a":2}`} {
		f.Add(text, true)
		f.Add(text, false)
	}
	f.Add(`{"time":"","message":"x","time":"12ms"}`, false)
	f.Fuzz(func(t *testing.T, text string, keyed bool) {
		text = strings.ToValidUTF8(text[:min(len(text), 10_000)], "")
		entries := slices.Repeat([][]string{{"1700000400000000000", text}}, 100_000/(len(text)+30))
		body, _ := json.Marshal(map[string]any{"streams": []any{map[string]any{"stream": map[string]string{"app": "web", "env": "prod"}, "values": entries}}})
		options := normal.Options{InputBytes: len(body), Keyed: func() bool { return keyed }}
		read := func(pushes bool) (chunks []string) {
			decode := func(b *normal.Builder) error {
				if pushes {
					return loki.DecodeJSON(b, string(body))
				}
				for range entries {
					b.Add("app", "web")
					b.Add("env", "prod")
					b.SetTime(1700000400e9)
					b.AddBody(text)
					b.End()
				}
				return nil
			}
			_, err := normal.Run(options, decode, func(c normal.Chunk) error {
				for _, r := range []line.Record{c.Records[0], c.Records[len(c.Records)-1]} {
					if got, known := pushed.Text(&r, new([]byte)); pushes && (got != text || !known) {
						t.Fatalf("got %q from %q", got, r.Fields)
					}
					chunks = append(chunks, fmt.Sprintf("%x %x %v %q %q", c.Hash(), c.Variant, c.OwnTimes, r.Message, pushed.WithoutHidden(slices.Clone(r.Fields))))
				}
				return nil
			})
			return append(chunks, fmt.Sprint(err))
		}
		if before, after := read(false), read(true); !slices.Equal(before, after) {
			t.Errorf("got %q, want %q", after, before)
		}
	})
}

// A null counts in no line's size, so these lines make one batch, which must fit a frame.
func TestKeptTextsLeaveABatchSmallEnoughToSend(t *testing.T) {
	const lines = 4000
	text := `{"msg":"a",` + strings.Repeat(`"`+strings.Repeat("k", 1000)+`":null,`, 9) + `"b":1}`
	body, _ := json.Marshal(map[string]any{"streams": []any{map[string]any{"values": slices.Repeat([][]string{{"1700000400000000000", text}}, lines)}}})
	size := 0
	options := normal.Options{InputBytes: len(body)}
	saved, err := normal.Run(options, func(b *normal.Builder) error { return loki.DecodeJSON(b, string(body)) }, func(c normal.Chunk) error {
		for _, r := range c.Records {
			size += r.Size()
		}
		if got, _ := pushed.Text(&c.Records[0], new([]byte)); got != text {
			t.Errorf("the first line's text is %.100q", got)
		}
		return nil
	})
	if err != nil || saved != lines || size > wire.MaxFrameBytes/2 {
		t.Errorf("got %d lines in %d bytes (%v)", saved, size, err)
	}
}
