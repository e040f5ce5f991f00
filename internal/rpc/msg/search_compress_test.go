package msg

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
)

func TestLinesAreCompressedOnlyWhereThatGains(t *testing.T) {
	noise := make([]byte, 5000)
	rand.Read(noise)
	for _, test := range []struct {
		data []byte
		want bool
	}{{nil, false}, {noise, false}, {bytes.Repeat(noise[:1000], 5), true}, {make([]byte, mostCompressedBytes+1), false}} {
		sent, got := Lines{Data: slices.Clone(test.data)}, new(Lines)
		sent.Compress()
		if err := pb.Decode(pb.Append(nil, &sent), got); err != nil || got.Compressed != test.want {
			t.Fatalf("%d bytes: compressed %t, %v", len(test.data), got.Compressed, err)
		}
		if err := got.Expand(); err != nil || !bytes.Equal(got.Data, test.data) {
			t.Errorf("%d bytes became %d: %v", len(test.data), len(got.Data), err)
		}
		if cut := (Lines{Data: sent.Data[:len(sent.Data)/2], Compressed: true}); test.want && cut.Expand() == nil {
			t.Error("half a block was expanded")
		}
	}
}
