package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// paddedLines returns some lines of about 100 bytes.
func paddedLines(n int) (text []byte) {
	for i := range n {
		text = fmt.Appendln(text, "line", i, strings.Repeat("filler ", 13))
	}
	return text
}

func TestAKilledShipLosesNoLineOfALongPackedPipe(t *testing.T) {
	t.Parallel()
	const lines = 15_000
	for name, pack := range map[string]func(text []byte) []byte{
		"gzip": func(text []byte) []byte {
			var packed bytes.Buffer
			w, _ := gzip.NewWriterLevel(&packed, gzip.NoCompression)
			_, _ = w.Write(text)
			w.Close()
			return packed.Bytes()
		},
		"zstd": func(text []byte) []byte {
			w, _ := zstd.NewWriter(nil)
			// A frame that is to be skipped makes it long.
			return w.EncodeAll(text, append([]byte("\x50\x2a\x4d\x18\x00\x00\x20\x00"), make([]byte, 2<<20)...))
		},
		"UTF-16": func(text []byte) []byte {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
			return wide
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := clustertest.Start(t, clustertest.Options{Shards: 1}), newShipPipe(t)
			args := []string{"ship", "--url", c.URL(), "--state", t.TempDir(), "--outbox-mib", "1"}
			p.feedAndKill(p.command(nil, args...), pack(paddedLines(lines)))
			p.must(p.writer.Close())
			p.run(p.command(nil, args...))
			if got := len(shippedMessages(t, c, "line")); got != lines {
				t.Errorf("%d of %d lines are stored", got, lines)
			}
		})
	}
}

// Each kill comes the moment that the socket is empty, in the hope that the bytes are not yet in the spool.
func TestAKilledShipLosesNoLineThatItReadFromASocket(t *testing.T) {
	t.Parallel()
	const lines, kills = 500, 30
	c, p := clustertest.Start(t, clustertest.Options{Shards: 1}), newShipPipe(t)
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	p.must(err)
	p.reader.Close()
	p.writer.Close()
	p.reader, p.writer = os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	args := []string{"ship", "--url", c.URL(), "--state", t.TempDir()}
	for range kills {
		_, err := p.writer.Write(paddedLines(lines))
		p.must(err)
		ship := p.command(nil, args...)
		p.must(ship.Start())
		for unread := 1; unread > 0; {
			unread, err = unix.IoctlGetInt(ends[0], unix.TIOCINQ)
			p.must(err)
		}
		p.must(ship.Process.Kill())
		_ = ship.Wait() // It reports the kill.
	}
	p.must(p.writer.Close())
	p.run(p.command(nil, args...))
	if got := len(shippedMessages(t, c, "line")); got != lines*kills {
		t.Errorf("%d of %d lines are stored", got, lines*kills)
	}
}

// The first ship dies inside a line. Its writer either stays and finishes it, or leaves, and the next writes a text of its own.
func TestAKilledShipKnowsWhetherANamedPipesTextGoesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for name, want := range map[string][]string{"stays": {"cut short"}, "leaves": {"cut sho", "rt"}} {
		p, path := newShipPipe(t), filepath.Join(t.TempDir(), "fifo")
		p.must(unix.Mkfifo(path, 0o600))
		reopen := func() {
			p.reader.Close()
			p.writer.Close()
			var err error
			p.reader, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
			p.must(err)
			p.writer, err = os.OpenFile(path, os.O_WRONLY, 0)
			p.must(err)
		}
		reopen()
		args := []string{"ship", "--url", c.URL(), "--state", t.TempDir(), "--field", "run=" + name}
		p.feedAndKill(p.command(nil, args...), []byte("cut sho"))
		if name == "leaves" {
			reopen()
		}
		_, err := p.writer.WriteString("rt\n")
		p.must(err)
		p.must(p.writer.Close())
		p.run(p.command(nil, args...))
		if got := slices.Sorted(slices.Values(shippedMessages(t, c, "run:"+name))); !slices.Equal(got, want) {
			t.Errorf("the writer %s, and %q is stored", name, got)
		}
	}
}
