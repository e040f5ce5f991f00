package ship

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/flate"
)

// An earlier release sent the first lines, trimmed its spool to a restart before their end, and was killed.
func TestASpoolThatWasTrimmedToARestartGivesTheRestOfItsText(t *testing.T) {
	t.Parallel()
	for name, pack := range map[string]func(first, second []byte) ([]byte, restart){
		"UTF-16": func(first, second []byte) ([]byte, restart) {
			return wide(slices.Concat(first, second)), restart{Raw: 2002, Text: 1000, Mark: []byte("\xff\xfe")}
		},
		"gzip": func(first, second []byte) (data []byte, at restart) {
			const headerBytes = 10
			data = gzipped(first)
			_, _ = io.Copy(io.Discard, flate.NewReaderOpts(bytes.NewReader(data[headerBytes:]), flate.WithEobCallback(func(end flate.InflateCheckpoint) {
				if at.Raw == 0 {
					at = restart{Raw: headerBytes + end.CompressedOffset, Text: end.UncompressedOffset, Bits: end.BitOffset, Window: slices.Clone(end.Window)}
				}
			})))
			return append(data, gzipped(second)...), at
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			sent := r.randomLines(200_000)
			r.written = nil
			data, at := pack(append(sent, r.randomLines(200_000)...), r.randomLines(1000))
			left := r.leaveSpool(r.config.StateDir, r.pipeIn(""), bootID(), string(data[at.Raw:]))
			r.must(os.Rename(left.partPath(0), left.partPath(at.Raw)))
			r.must((&state{Stream: "s", Spools: map[string]spooled{left.name(): {Offset: int64(len(sent)), Packed: true, Restart: &at}}}).save(r.config.StateDir))
			r.ship()
			r.check()
		})
	}
}

func TestAPipesGzipIsChecked(t *testing.T) {
	t.Parallel()
	whole := gzipped(bytes.Repeat([]byte("a line\n"), 1000))
	damaged := slices.Clone(whole)
	damaged[len(damaged)-5]++
	for name, data := range map[string][]byte{
		"a wrong sum": damaged, "no trailer": whole[:len(whole)-8], "cut short": whole[:len(whole)-12], "half a header": whole[:5],
		"text after it": append(slices.Clone(whole), "and some more text\n"...),
	} {
		r := newRig(t)
		r.pipeIn(string(data))
		if _, err := Run(t.Context(), r.config); err == nil {
			t.Errorf("a stream with %s passed", name)
		}
	}
}
