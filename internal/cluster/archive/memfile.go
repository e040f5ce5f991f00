package archive

import (
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
)

const chunkBytes = 256 << 10

// memFile is a file in memory that never moves what it holds. A buffer would copy tens of megabytes as it grew.
// The runtime cannot interrupt a copy, so a collection would stop every search until that ended.
type memFile struct {
	chunks [][]byte
	size   int64
}

func (f *memFile) Write(p []byte) (int, error) {
	for left := p; len(left) > 0; {
		if f.size%chunkBytes == 0 {
			f.chunks = append(f.chunks, make([]byte, chunkBytes))
		}
		n := copy(f.chunks[f.size/chunkBytes][f.size%chunkBytes:], left)
		left, f.size = left[n:], f.size+int64(n)
	}
	return len(p), nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= f.size {
			return n, io.EOF
		}
		chunk := f.chunks[at/chunkBytes][at%chunkBytes:]
		n += copy(p[n:], chunk[:min(int64(len(chunk)), f.size-at)])
	}
	return n, nil
}

// join empties the file into one slice.
func (f *memFile) join(pause query.Pause) ([]byte, error) {
	data, chunks := make([]byte, f.size), f.chunks
	*f = memFile{}
	for i := range chunks {
		copy(data[i*chunkBytes:], chunks[i])
		chunks[i] = nil
		if err := pause(); err != nil {
			return nil, err
		}
	}
	return data, nil
}
