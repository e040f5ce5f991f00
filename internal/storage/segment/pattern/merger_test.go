package pattern

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// groupFile is a file of just groups and their words.
type groupFile struct {
	*Writer
	bytes    bytes.Buffer
	texts    *text.Writer
	splitter Splitter
	values   intern.List
	entries  int
}

func newGroupFile(arena *intern.Arena) *groupFile {
	f, ids := new(groupFile), new(idfilter.Builder)
	out := page.NewWriter(&f.bytes)
	f.Writer, f.texts = NewWriter(out, ids, arena, nil), text.NewWriter(out, ids, true, nil)
	return f
}

func (f *groupFile) finish(t *testing.T, atOnce int) *Speller {
	groups := f.Finish(f.texts)
	texts := f.texts.Finish()
	if err := f.out.Close(nil); err != nil {
		t.Fatal(err)
	}
	file := &page.File{Reader: bytes.NewReader(f.bytes.Bytes()), Pages: int64(f.bytes.Len() / page.Size)}
	return new(groups.Open(file, new(texts.Open(file)))).NewSpeller(atOnce)
}

func (f *groupFile) keys() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(f.ids.Keys())))
}

// wordSource makes one slot's words.
type wordSource struct {
	format      string
	least, span uint64
}

func randomWordSource(r *rand.Rand) wordSource {
	formats := []string{"%d", "%d", "%d", "%d", "%02d", "%06d", "%019d", "%021d", "%dms", "Node%dEast", "%04x", "%08x", "%08X", "%020x", "1%x"}
	leasts := []uint64{0, 0, 8, 95, 9990, 99_990, 1e8 - 5, 1e16 - 5, 1e19 - 5}
	spans := []uint64{1, 2, 4, 30, 1e3, 1e7, 1 << 40}
	return wordSource{formats[r.IntN(len(formats))], leasts[r.IntN(len(leasts))], spans[r.IntN(len(spans))]}
}

// statement makes the values of one pattern.
type statement struct {
	gaps  []string
	slots []wordSource
}

func randomStatement(r *rand.Rand, slots int) (s statement) {
	gaps := []string{" ", "-", "-", "_", "/", ".", " of ", "--"}
	for range slots {
		s.gaps, s.slots = append(s.gaps, gaps[r.IntN(len(gaps))]), append(s.slots, randomWordSource(r))
	}
	return s
}

// values often changes one slot's words, as a deployment might.
func (s statement) values(r *rand.Rand, n int) (values []string) {
	slots := slices.Clone(s.slots)
	if len(slots) > 0 && r.IntN(3) == 0 {
		changed, other := &slots[r.IntN(len(slots))], randomWordSource(r)
		*changed = []wordSource{other, {other.format, changed.least, changed.span}, {changed.format, other.least, other.span}}[r.IntN(3)]
	}
	for range n {
		var value strings.Builder
		for k, source := range slots {
			fmt.Fprintf(&value, s.gaps[k]+source.format, source.least+r.Uint64N(source.span))
		}
		values = append(values, value.String())
	}
	return values
}

func TestMergedGroupsAreThoseOfTheSpelledValues(t *testing.T) {
	defer func(usual int) { intern.LeastMappedBytes = usual }(intern.LeastMappedBytes)
	intern.LeastMappedBytes = 256 // A list that is used after it is freed then faults.
	for seed := range uint64(short.Trials(600)) {
		r, arena := rand.New(rand.NewPCG(seed, 0)), new(intern.Arena)
		statements, most := []statement{randomStatement(r, r.IntN(3)), randomStatement(r, r.IntN(8))}, 150
		if seed%300 == 0 { // These make several groups.
			statements, most = []statement{randomStatement(r, MaxSlots)}, 700
		}
		plain, merged := newGroupFile(nil), newGroupFile(arena)
		merger := NewMerger(merged.Writer, &merged.splitter, &merged.values, 20*most)
		for range 1 + r.IntN(4) {
			input := newGroupFile(nil)
			for _, s := range statements {
				values := s.values(r, 1+r.IntN(most))
				plain.splitter.Split(&plain.values, values)
				input.values.Reset()
				input.splitter.Split(&input.values, values)
				input.Add(string(Append(nil, values[0])), &input.values, packed.Sequence(len(values)), input.entries)
				input.entries += len(values)
			}
			speller := input.finish(t, 1+r.IntN(100))
			for group := range input.Len() {
				merger.Add(speller, group)
			}
			ungrouped := statements[r.IntN(len(statements))].values(r, r.IntN(4))
			plain.splitter.Split(&plain.values, ungrouped)
			merged.splitter.Split(&merged.values, ungrouped)
		}
		writeBothWays(t, r, plain, merger)
		merger.Free()
		plain.finish(t, 1)
		merged.finish(t, 1)
		if !bytes.Equal(merged.bytes.Bytes(), plain.bytes.Bytes()) || !slices.Equal(merged.keys(), plain.keys()) {
			t.Fatalf("seed %d: %d bytes and %d keys differ from %d and %d", seed, merged.bytes.Len(), len(merged.keys()), plain.bytes.Len(), len(plain.keys()))
		}
		arena.Close()
	}
}

// writeBothWays divides each pattern's values at random into two groups, and some that make none.
func writeBothWays(t *testing.T, r *rand.Rand, plain *groupFile, merger *Merger) {
	byPattern := map[uint32][]uint32{}
	for number := range plain.values.Len() {
		pattern := NumberOf(plain.values.At(number))
		byPattern[pattern] = append(byPattern[pattern], uint32(number))
	}
	for _, pattern := range slices.Sorted(maps.Keys(byPattern)) {
		numbers := byPattern[pattern]
		if r.IntN(2) == 0 {
			r.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
		}
		end := len(numbers) - r.IntN(min(len(numbers), 20))
		middle := r.IntN(end)
		for _, some := range [][]uint32{numbers[:middle], numbers[middle:end]} {
			var sizes, wantSizes []int
			for _, number := range some {
				wantSizes = append(wantSizes, len(plain.splitter.Join(plain.values.At(int(number)), new([]byte))))
			}
			plain.Add(plain.splitter.Patterns.At(int(pattern)), &plain.values, some, plain.entries)
			merger.Write(pattern, some, plain.entries, func(bytes int) { sizes = append(sizes, bytes) })
			plain.entries += len(some)
			if !slices.Equal(sizes, wantSizes) {
				t.Fatalf("got the sizes %v, want %v", sizes, wantSizes)
			}
		}
		listed := slices.Clone(numbers[end:])
		merger.Split(pattern, listed)
		for i, number := range numbers[end:] {
			if got, want := merger.values.At(int(listed[i])), plain.values.At(int(number)); got != want {
				t.Fatalf("got the split form %q, want %q", got, want)
			}
		}
	}
}
