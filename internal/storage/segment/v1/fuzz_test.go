package v1

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
)

// These fuzzers reach behind the checksums. Any bytes must give an error, or lines that can be spelled.

// samples returns the files that the last release of this format wrote.
func samples(f testing.TB) (files []*File, data [][]byte) {
	for _, name := range []string{"segment-v1", "segment-v1-repeats"} {
		stored, err := os.ReadFile("../testdata/" + name)
		if err != nil {
			f.Fatal(err)
		}
		end := len(stored) - columnar.TrailerBytes
		file, err := Open(bytes.NewReader(stored), int64(len(stored)), int64(end), int(binary.LittleEndian.Uint32(stored[end:])))
		if err != nil {
			f.Fatal(err)
		}
		files, data = append(files, file), append(data, stored)
	}
	return files, data
}

func FuzzBlock(f *testing.F) {
	files, data := samples(f)
	for i, file := range files {
		b := file.Blocks[0]
		headers, rest := data[i][:b.headersBytes], data[i][b.headersBytes:]
		f.Add(headers[:len(headers)-codec.ChecksumSize], rest[:b.headBytes-codec.ChecksumSize], rest[b.headBytes:][:b.bodyBytes])
	}
	f.Fuzz(func(t *testing.T, headers, head, body []byte) {
		_, _ = readHeaders(headers)
		next := func(size int) ([]byte, error) {
			section := body[:max(0, size-codec.ChecksumSize)]
			body = body[size:]
			return section, nil
		}
		l, err := readLayout(head, len(body))
		if err != nil || len(l.batches) == 0 || l.readTimes(next) != nil {
			return
		}
		w := l.windows(windowBytes)[0]
		if l.readValues(w, next) != nil {
			return
		}
		for number, b := range l.batches[:w.count] {
			if records, err := l.records(number); err == nil && len(records) != b.lines {
				t.Fatalf("batch %d has %d of %d lines", number, len(records), b.lines)
			}
		}
	})
}

func FuzzDirectory(f *testing.F) {
	_, data := samples(f)
	for _, stored := range data {
		end := len(stored) - columnar.TrailerBytes
		start := end - int(binary.LittleEndian.Uint32(stored[end:]))
		f.Add(stored[:start], stored[start:end-codec.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, blocks, directory []byte) {
		stored := codec.Seal(append(bytes.Clone(blocks), directory...), len(blocks))
		file, err := Open(bytes.NewReader(stored), int64(len(stored)), int64(len(stored)), len(stored)-len(blocks))
		if err != nil {
			return
		}
		_ = file.Verify()
		for _, b := range file.Blocks {
			headers, err := b.Headers()
			if err != nil || b.Narrow() != nil {
				continue
			}
			if pos, err := file.Find(headers[0].BatchRef); err == nil && pos > file.Info().Last {
				t.Fatalf("a batch is at %d, past %d", pos, file.Info().Last)
			}
		}
	})
}
