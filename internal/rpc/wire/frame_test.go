package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestAnyFlippedBitIsCaught(t *testing.T) {
	frame := appendFrame(nil, 7, &msg.Error{Text: "no"})
	if got := hex.EncodeToString(frame[8:]); got != "0307000000000000000a026e6f" {
		t.Fatalf("the frame's layout changed: %s", got)
	}
	for bit := range len(frame) * 8 {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, m, err := (&frameReader{r: bytes.NewReader(damaged)}).next(); err == nil {
			t.Fatalf("bit %d: read %+v", bit, m)
		}
	}
}

// FuzzFrames reaches every registered message's decoder.
func FuzzFrames(f *testing.F) {
	for kind := range 100 {
		f.Add(byte(kind), []byte{0x08, 0x01, 0x12, 0x02, 0x08, 0x01})
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		frame := append(make([]byte, headerSize), body...)
		frame[8] = kind
		binary.LittleEndian.PutUint32(frame, uint32(len(body)))
		binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[8:], castagnoli))
		_, m, err := (&frameReader{r: bytes.NewReader(frame)}).next()
		if err != nil {
			return
		}
		if _, again, err := (&frameReader{r: bytes.NewReader(appendFrame(nil, 0, m))}).next(); err != nil || again.Kind() != msg.Kind(kind) {
			t.Fatalf("%T did not survive encoding: %v", m, err)
		}
	})
}
