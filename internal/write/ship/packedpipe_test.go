package ship

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func unfinished(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text) // A buffer does not fail.
	_ = w.Flush()
	return packed.Bytes()
}

// A supervisor keeps the pipe, and restarts both the service and ship.
func TestANewWritersTextIsReadAfterAStoppedRunsPackedStream(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for name, packs := range map[string][2]func([]byte) []byte{
		"gzip after unfinished gzip": {unfinished, gzipped},
		"text after unfinished gzip": {unfinished, func(text []byte) []byte { return append([]byte("\n"), text...) }},
		"text after gzip":            {gzipped, bytes.Clone},
		"text after UTF-16":          {wide, bytes.Clone},
		"gzip after UTF-16":          {wide, gzipped},
		"UTF-16 after gzip":          {gzipped, wide},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			reader, writer := r.pipeToStdin()
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _, _ = Run(ctx, r.config) }) // it reports the stop
			_, err := writer.Write(packs[0](r.randomLines(5000)))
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
			r.check()
		})
	}
}

// resume runs on a pipe that holds the rest of a stream, after a run that died with its start.
func (r *rig) resume(start, rest []byte) error {
	r.leaveSpool(r.config.StateDir, r.pipeIn(string(rest)), bootID(), string(start))
	_, err := Run(r.t.Context(), r.config)
	return err
}

func TestAResumedStreamThatEndsBadlyIsNotRepeated(t *testing.T) {
	t.Parallel()
	for name, stream := range map[string]func(r *rig) (start, rest []byte){
		"gzip, cut short": func(r *rig) (_, _ []byte) {
			return gzipped(r.randomLines(5000)), unfinished(r.randomLines(5000))
		},
		"gzip, with zeros after it": func(r *rig) (_, _ []byte) {
			return gzipped(r.randomLines(5000)), append(gzipped(r.randomLines(5000)), make([]byte, 100)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			_ = r.resume(stream(r)) // it reports the bad end
			r.check()
		})
	}
}

func TestTextAfterAnUnfinishedStreamAddsNoLines(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	start := unfinished(r.randomLines(20_000))
	r.written = append(r.written, "new")
	_ = r.resume(start, []byte(`{"message":"new"}`+"\n"))
	r.checkInAnyOrder()
}

// A writer that is killed leaves its gzip at any byte. What that much unpacks to is stored, and then the new text.
func TestANewWriterMayFollowGzipThatIsCutAnywhere(t *testing.T) {
	t.Parallel()
	for name, pack := range map[string]func([]byte) []byte{"text": bytes.Clone, "gzip": gzipped, "xz": compressors[".xz"]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, lines := range []int{100, 5000, 100_000} {
				var text []byte
				for n := range lines {
					text = fmt.Appendf(text, "old line %d\n", n*n)
				}
				packed := gzipped(text)
				packed = packed[:len(packed)*9/10]
				r := newRig(t)
				old, err := gzip.NewReader(bytes.NewReader(packed))
				r.must(err)
				unpacked, _ := io.ReadAll(old) // it is cut short
				r.must(r.resume(packed, pack(r.randomLines(2000))))
				var stored []byte
				var added []string
				for _, message := range r.store.Messages() {
					if slices.Contains(r.written, message) {
						added = append(added, message)
					} else {
						stored = append(append(stored, message...), '\n')
					}
				}
				const slack = 300 // Decoders differ in how near to the cut they come.
				if !slices.Equal(added, r.written) || !bytes.HasPrefix(text, bytes.TrimSpace(stored)) || len(stored) < len(unpacked)-slack {
					t.Errorf("%d of %d new lines are stored, and %d of %d old bytes, ending %q", len(added), len(r.written), len(stored), len(unpacked), tail(stored, 100))
				}
			}
		})
	}
}

func TestANewWriterMayStartWithTheLinesOfAFinishedStream(t *testing.T) {
	t.Parallel()
	for suffix, pack := range compressors {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			text := r.randomLines(300)
			r.written = append(r.written, r.written...)
			r.must(r.resume(pack(text), text))
			r.checkInAnyOrder()
		})
	}
}

// resumeInPieces is resume for a writer whose pieces each arrive in a read of their own.
func (r *rig) resumeInPieces(start []byte, pieces ...[]byte) error {
	reader, writer, err := os.Pipe()
	r.must(err)
	defer reader.Close()
	r.config.Inputs, r.config.Stdin, r.config.Join = []string{"-"}, reader, false
	r.leaveSpool(r.config.StateDir, reader, bootID(), string(start))
	ctx, ended := context.WithCancel(r.t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		defer writer.Close()
		for _, piece := range pieces {
			_, _ = writer.Write(piece) // a failure shows as missing lines
			for unread := true; unread && ctx.Err() == nil; time.Sleep(time.Millisecond) {
				unread, _ = (&source{from: reader}).wait(0)
			}
		}
	})
	_, err = Run(r.t.Context(), r.config)
	ended()
	writing.Wait()
	return err
}

func TestANewWriterAfterWideTextMayStartWithNoText(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pack  func([]byte) []byte
		first int
	}{
		"gzip's header":    {gzipped, 10},
		"gzip's magic":     {gzipped, 2},
		"a part of zstd":   {compressors[".zst"], 100},
		"xz's header":      {compressors[".xz"], 12},
		"a part of a line": {bytes.Clone, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			start := wide(r.randomLines(5000))
			next := c.pack(r.randomLines(5000))
			r.must(r.resumeInPieces(start, next[:c.first], next[c.first:]))
			r.check()
		})
	}
}
