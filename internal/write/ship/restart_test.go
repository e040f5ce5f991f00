package ship

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

func TestEveryRestartGivesTheRestOfTheText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var text []byte
	for letters := []rune("abcdefghijklmnopqrstuvwxyz é語😀\n"); len(text) < 8*restartEvery; {
		text = append(text, string(letters[random.IntN(len(letters))])...)
		if from := len(text) - random.IntN(30_000); random.IntN(50) == 0 && from >= 0 && from < len(text)-30 {
			text = append(text, bytes.ToValidUTF8(text[from:from+30], nil)...) // a match that reaches far back
		}
	}
	compress := func(level, flushEvery, memberBytes int) (data []byte) {
		for member := range slices.Chunk(text, memberBytes) {
			var b bytes.Buffer
			w, _ := gzip.NewWriterLevel(&b, level)
			w.Name = "name"
			for piece := range slices.Chunk(member, flushEvery) {
				_, _ = w.Write(piece)
				w.Flush()
			}
			w.Close()
			data = append(data, b.Bytes()...)
		}
		return data
	}
	encode := func(to encoding.Encoding) []byte { data, _ := to.NewEncoder().Bytes(text); return data }
	for name, data := range map[string][]byte{
		"gzip": gzipped(text), "stored": compress(0, len(text), len(text)), "flushed": compress(1, 999, len(text)), "members": compress(1, len(text), 20_000),
		"UTF-16LE": wide(text), "UTF-16BE": encode(unicode.UTF16(unicode.BigEndian, unicode.UseBOM)),
		"UTF-32LE": encode(utf32.UTF32(utf32.LittleEndian, utf32.UseBOM)), "UTF-32BE": encode(utf32.UTF32(utf32.BigEndian, utf32.UseBOM)),
	} {
		t.Run(name, func(t *testing.T) {
			var passed restarts
			reader, err := passed.unpack(iotest.HalfReader(bytes.NewReader(data)))
			if err != nil {
				t.Fatal(err)
			}
			// Each round starts at the first restart that the round before has found.
			at, rounds := restart{}, 0
			for ; ; rounds++ {
				got, err := io.ReadAll(reader)
				if err != nil || !bytes.Equal(got, text[at.Text:]) {
					t.Fatalf("from byte %d, %d bytes of %d: %v", at.Raw, len(got), len(text[at.Text:]), err)
				}
				if len(passed.found) == 0 || rounds == 4 {
					break
				}
				at, passed = *passed.found[0], restarts{}
				reader = passed.resume(bytes.NewReader(data[at.Raw:]), at)
			}
			if rounds == 0 {
				t.Errorf("%d bytes have no restart", len(data))
			}
		})
	}
}

func TestAPipesGzipIsChecked(t *testing.T) {
	whole := gzipped(bytes.Repeat([]byte("a line\n"), 1000))
	damaged := slices.Clone(whole)
	damaged[len(damaged)-5]++
	for name, data := range map[string][]byte{
		"a wrong sum": damaged, "no trailer": whole[:len(whole)-8], "cut short": whole[:len(whole)-12], "half a header": whole[:5],
		"text after it": append(slices.Clone(whole), "and some more text\n"...),
	} {
		text, err := new(restarts).unpack(bytes.NewReader(data))
		if err == nil {
			_, err = io.ReadAll(text)
		}
		if err == nil {
			t.Errorf("a stream with %s passed", name)
		}
	}
}
