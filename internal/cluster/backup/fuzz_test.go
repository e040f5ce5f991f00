package backup

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func FuzzPage(f *testing.F) {
	f.Add((&page{shard: 3, batches: []*line.Batch{{Lines: 2, Payload: []byte("lines")}}}).encode()[pageHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = readPage(bytes.NewReader(body))
		header := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
		data, err := readPage(bytes.NewReader(append(binary.LittleEndian.AppendUint32(header, crc32.Checksum(body, castagnoli)), body...)))
		if err != nil {
			t.Fatal(err)
		}
		if p, err := decodePage(data); err == nil {
			if again, err := decodePage(p.encode()); err != nil || again.shard != p.shard || again.lines() != p.lines() {
				t.Fatalf("%+v came back as %+v, %v", p, again, err)
			}
		}
	})
}
