package wal

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// BenchmarkAppend times a durable record, in logs as long as a store's get.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{512, 4 << 10, 16 << 10, 64 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path, body := filepath.Join(b.TempDir(), "log"), text(string(make([]byte, size)))
			w, err := Create(vfs.OS, path, body)
			for err == nil && b.Loop() {
				if err = w.Append(body); err == nil && w.Bytes() > 4<<20 {
					_ = w.Close()
					w, err = Create(vfs.OS, path, body)
				}
			}
			if err != nil {
				b.Fatal(err)
			}
			_ = w.Close()
		})
	}
}
