package ship

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/short"
)

// holdOpen starts a process that counts as a pipe's writer, until end is called.
func (r *rig) holdOpen(pipe *os.File) (end func()) {
	cat := exec.CommandContext(r.t.Context(), "cat")
	cat.Stdout = pipe
	stdin, err := cat.StdinPipe()
	r.must(err)
	r.must(cat.Start())
	return func() {
		stdin.Close()
		_ = cat.Wait() // Only its end matters.
	}
}

// It runs alone, since a process that another test starts holds every pipe for a moment.
func TestACompressedPipeGoesOnOnlyWithTheSameWriter(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, format := range []string{"gzip", "zstd", "xz", "tar in gzip"} {
		for _, then := range []string{"the rest", "the rest, past the spool's bound", "another writer", "new text", "new gzip"} {
			t.Run(format+", "+then, func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				reader, writer := r.pipeToStdin()
				data := packers[format](r.randomLines(600_000))
				at := len(data) / 2
				for isPacked(data[at:]) || data[at-1] != '\n' { // A stop waits for a newline.
					at++
				}
				old, next := slices.Clone(r.written), data[at:]
				end := r.holdOpen(writer)
				r.stopInside(reader, writer, data[:at])
				switch then {
				case "the rest, past the spool's bound":
					r.config.packedBytes = 1
				case "another writer":
					end()
					end = r.holdOpen(writer)
				case "new text":
					next = r.randomLines(100_000)
				case "new gzip":
					next = gzipped(r.randomLines(200_000))
				}
				var writing sync.WaitGroup
				writing.Go(func() {
					_, _ = writer.Write(next) // It fails if the run refuses the rest.
					writer.Close()
					end()
				})
				_, err := Run(t.Context(), r.config)
				reader.Close()
				writing.Wait()

				whole, cut := r.wholeAndCut()
				same := 0
				for same < min(len(whole), len(old)) && whole[same] == old[same] {
					same++
				}
				want := r.written[len(old):]
				if bytes.HasSuffix(data, next) && then != "another writer" { // The stop may have cut one line in two.
					want = old[min(same+min(len(cut), 1), len(old)):]
				}
				if (err != nil) != (then == "another writer") || same < len(old)/4 || !slices.Equal(whole[same:], want) || len(cut) > 2 {
					t.Errorf("%v, with %d lines and then %d for %d, and these marked: %q. Notices: %q", err, same, len(whole)-same, len(want), cut, r.notices)
				}
			})
		}
	}
}

// The one recorded writer only keeps the pipe. One job sends a whole stream, a second dies with ship, and a third follows.
func TestACompressedPipeDoesNotGoOnInALaterStream(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, format := range []string{"gzip", "zstd", "xz"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			r, pack := newRig(t), packers[format]
			reader, writer := r.pipeToStdin()
			end := r.holdOpen(writer)
			first, second := pack(r.randomLines(1000)), pack(r.randomLines(600_000))
			at := len(second) / 2
			for isPacked(second[at:]) || second[at-1] != '\n' { // A stop waits for a newline.
				at++
			}
			r.stopInside(reader, writer, slices.Concat(first, second[:at]))
			next := slices.Concat(second[at:at+2000], pack(r.randomLines(200_000)))
			var writing sync.WaitGroup
			writing.Go(func() {
				_, _ = writer.Write(next) // It fails if the run refuses the rest.
				writer.Close()
				end()
			})
			_, err := Run(t.Context(), r.config)
			reader.Close()
			writing.Wait()

			whole, _ := r.wholeAndCut()
			refused := strings.Contains(strings.Join(r.notices, "\n"), errCannotResume.Error())
			if err == nil || !refused || !slices.Equal(whole, r.written[:min(len(whole), len(r.written))]) {
				t.Errorf("%v, with %d lines. Notices: %q", err, len(whole), r.notices)
			}
		})
	}
}
