package idindex

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func write(t testing.TB, l Layout, lists ...List) (data []byte) {
	var sources []Source
	for i := range lists {
		slices.Sort(lists[i])
		sources = append(sources, new(lists[i]))
	}
	for part := range l.Parts() {
		written, _, err := l.WritePart(part, sources, func() error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		data = append(data, written...)
	}
	return data
}

func TestAnIndexFindsEachKeysSegments(t *testing.T) {
	for _, shape := range []struct{ segments, rare, common int }{{1, 0, 0}, {1, 30_000, 0}, {8, 5000, 10}, {4096, 20, 3}, {4096, 1, 100}} {
		random := rand.New(rand.NewPCG(1, 2))
		lists, want := make([]List, 2), map[uint64][]int{random.Uint64(): nil}
		add := func(key uint64, segment int) {
			lists[segment%2], want[key] = append(lists[segment%2], NewEntry(key, segment)), append(want[key], segment)
		}
		for segment := range shape.segments {
			for range shape.rare {
				add(random.Uint64(), segment)
			}
			common := rand.NewPCG(3, 4)
			for range shape.common {
				add(common.Uint64(), segment)
			}
		}
		entries := len(lists[0]) + len(lists[1])
		if shape.common == 100 {
			entries /= 3 // so that some pages overflow
		}
		l := NewLayout(shape.segments, int64(entries))
		data, vague := write(t, l, lists...), 0
		for key, segments := range want {
			if len(segments) == 1 && key%64 != 0 {
				continue
			}
			got, err := l.Find(key, data[l.PageOf(key)*PageBytes:])
			if len(segments) > 1 && slices.Equal(got, []int{AnySegment}) {
				vague++
			} else if err != nil || !slices.Equal(got, segments) {
				t.Fatalf("%+v: got %v, %v, want %v", shape, got, err, segments)
			}
		}
		if shape.common == 100 && (vague == 0 || vague == shape.common) {
			t.Errorf("%d common keys had no room", vague)
		}
	}
}

func TestAPageIsAsSpecified(t *testing.T) {
	l := NewLayout(2, 2)
	data := write(t, l, List{NewEntry(5<<24, 1), NewEntry(100<<24, 0)})
	if want := []byte{3, 0, 16, 0x9c, 2}; !bytes.Equal(data[4:], want) {
		t.Errorf("got %x", data)
	}
	if _, err := l.Decode(nil, 1, data); !errors.Is(err, ErrDamaged) {
		t.Error("a page passes for another")
	}
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := l.Decode(nil, 0, damaged); !errors.Is(err, ErrDamaged) {
			t.Errorf("bit %d may be flipped", bit)
		}
	}
}

func FuzzDecode(f *testing.F) {
	l := NewLayout(2, 1)
	f.Add(write(f, l, List{NewEntry(5<<24, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := l.Decode(nil, 0, data)
		if slices.ContainsFunc(entries, func(e Entry) bool { return e.Segment() >= l.Segments && e.Segment() != AnySegment }) {
			t.Errorf("got %x", entries)
		}
	})
}
