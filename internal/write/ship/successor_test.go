package ship

import (
	"bytes"
	"compress/gzip"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
)

// A supervisor keeps the pipe, and restarts both the service and ship.
func TestANewWritersTextIsReadAfterAStoppedRunsPackedStream(t *testing.T) {
	unfinished := func(text []byte) []byte {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, _ = w.Write(text) // A buffer does not fail.
		_ = w.Flush()
		return packed.Bytes()
	}
	for name, packs := range map[string][2]func([]byte) []byte{
		"gzip after unfinished gzip": {unfinished, gzipped},
		"text after unfinished gzip": {unfinished, func(text []byte) []byte { return append([]byte("\n"), text...) }},
		"text after gzip":            {gzipped, bytes.Clone},
		"UTF-16 after gzip":          {gzipped, wide},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			reader, writer, err := os.Pipe()
			r.must(err)
			defer reader.Close()
			r.config.Inputs, r.config.Stdin = []string{"-"}, reader
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _, _ = Run(ctx, r.config) }) // it reports the stop
			_, err = writer.Write(packs[0](r.randomLines(5000)))
			r.must(err)
			r.eventually("the first text begins to arrive", func() bool { return len(r.store.Messages()) > 0 })
			stop()
			running.Wait()
			second := packs[1](r.randomLines(200_000))
			running.Go(func() {
				_, _ = writer.Write(second) // a failure shows as missing lines
				writer.Close()
			})
			_, err = Run(t.Context(), r.config)
			reader.Close()
			running.Wait()
			r.must(err)
			if name != "text after unfinished gzip" {
				r.check()
			}
			stored := r.store.Messages() // That text passes for compressed data at first, which adds garbled lines.
			for _, message := range r.written {
				if !slices.Contains(stored, message) {
					t.Fatalf("%s is lost", message)
				}
			}
		})
	}
}
