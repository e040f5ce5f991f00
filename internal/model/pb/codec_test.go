package pb_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

type inner struct {
	N    uint32
	Text string
}

func (v *inner) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &v.N)
	pb.String(c, 2, &v.Text)
}

type everything struct {
	Unsigned uint64
	Signed   int64
	Flag     bool
	Blob     []byte
	Numbers  []uint16
	Names    []string
	One      inner
	Many     []inner
	Key      line.Key
	Batch    line.Batch
}

func (v *everything) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &v.Unsigned)
	pb.Int(c, 2, &v.Signed)
	pb.Bool(c, 3, &v.Flag)
	pb.Bytes(c, 4, &v.Blob)
	pb.Uints(c, 5, &v.Numbers)
	pb.Strings(c, 6, &v.Names)
	pb.Struct(c, 7, &v.One)
	pb.Structs(c, 8, &v.Many)
	pb.Key(c, 9, &v.Key)
	pb.Batch(c, 300, &v.Batch)
}

// older is everything, as a release that knew two of its fields saw it.
type older struct {
	Signed int64
	One    inner
}

func (v *older) Walk(c *pb.Codec) {
	pb.Int(c, 2, &v.Signed)
	pb.Struct(c, 7, &v.One)
}

func TestValuesSurviveAndUnknownFieldsAreSkipped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.Make[everything]().Draw(t, "value")
		want.Batch.Payload = bytes.Repeat([]byte{7}, rapid.IntRange(0, 40000).Draw(t, "payload"))
		data := pb.Append(nil, &want)

		var got everything
		if err := pb.Decode(data, &got); err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
			t.Fatal(diff)
		}
		var old older
		if err := pb.Decode(data, &old); err != nil || old != (older{want.Signed, want.One}) {
			t.Fatalf("an older reader got %+v, %v", old, err)
		}
	})
}

func TestBytesAreProtobuf(t *testing.T) {
	want := []byte{0x08, 0x96, 0x01, 0x12, 0x02, 'h', 'i'}
	if got := pb.Append(nil, &inner{150, "hi"}); !bytes.Equal(got, want) {
		t.Fatalf("got % x, want % x", got, want)
	}
}

func TestMalformedInput(t *testing.T) {
	for name, data := range map[string][]byte{
		"cut varint":  {0x08, 0x96},
		"cut string":  {0x12, 0x05, 'h'},
		"wrong type":  {0x0a, 0x00},
		"cut unknown": {0x1a, 0x05},
	} {
		if err := pb.Decode(data, new(inner)); !errors.Is(err, pb.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(pb.Append(nil, &everything{Signed: -4, Names: []string{"", "a"}, Many: []inner{{1, "x"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second everything
		if pb.Decode(data, &first) != nil {
			return
		}
		if err := pb.Decode(pb.Append(nil, &first), &second); err != nil || !cmp.Equal(first, second, cmpopts.EquateEmpty()) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
