package explore

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A client can send any cursor, with a good checksum.
func FuzzCursor(f *testing.F) {
	sample := &progress{shards: []shardProgress{{bookmarks: []msg.Cursor{{Incarnation: 5, Pos: 9}}, shown: []shownBatch{{}}}, {}}}
	sample.shards[1].forget(msg.Forgotten{First: 1, Last: 2})
	sealed, err := base64.RawURLEncoding.DecodeString(sample.cursor("q"))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sealed[:len(sealed)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = parseCursor(string(body), "q")
		text := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(body[:len(body):len(body)], crc32.ChecksumIEEE(body)))
		if p, err := parseCursor(text, "q"); err == nil {
			if _, err := parseCursor(p.cursor("q"), "q"); err != nil {
				t.Fatalf("%+v does not come back: %v", p, err)
			}
		}
	})
}
