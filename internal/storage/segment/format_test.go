package segment

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
)

var writeSample = flag.Bool("write-sample", false, "write the samples of the present format; never for one that has been released")

// sampleRecords are the batches of the stored samples. They must never change.
func sampleRecords() (batches [][]line.Record) {
	n := uint64(0)
	for batch, unit := range []int64{1, 1e3, 1e6, 1e9} {
		records := make([]line.Record, 700)
		for i := range records {
			n++
			random := n * 0x9e3779b97f4a7c15
			records[i] = line.Record{Time: (1_800_000_000*1e9/unit + int64(i) - int64(i%50/49*90)) * unit, Fields: []line.Field{
				{Name: "host", Value: fmt.Sprint("web-", batch+17)},
				{Name: "level", Value: []string{"info", "info", "error"}[i%3]},
				{Name: "trace_id", Value: fmt.Sprintf("%016x%016x", n/6*0x9e3779b97f4a7c15, n/6*0xc2b2ae3d27d4eb4f)},
			}}
			switch n % 4 {
			case 0:
				records[i].Message = fmt.Sprintf("Заказ %X by x%dk%d, user %07d", random>>24, n%9, n%7, random>>44)
			case 1:
				records[i].Message = "panic: " + strings.Repeat("at frame; ", 40) + fmt.Sprint("job-", n)
			default:
				records[i].Message = fmt.Sprintf("order %d-%d took %dms", i/200+88, 4000+random>>54, random>>60*(random>>20&3/3))
			}
		}
		batches = append(batches, records)
	}
	return batches
}

func sampleSource(t testing.TB) Source {
	var batches []*line.Batch
	for i, records := range sampleRecords() {
		batches = append(batches, newBatch(uint64(i), records))
		batches[i].Diverted = i == 2
	}
	return memtableOf(t, 1, batches).Snapshot()
}

func readSample(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Every release must read, and search rightly, what earlier ones wrote.
func TestSamplesOpen(t *testing.T) {
	t.Parallel()
	if *writeSample {
		err := errors.Join(
			os.WriteFile("testdata/segment-v4-dense", denseFileOf(t, sampleSource(t)), 0o600),
			os.WriteFile("testdata/segment-v4", fileOf(t, sampleSource(t)), 0o600))
		if err != nil {
			t.Fatal(err)
		}
	}
	for version, payload := range map[string]string{"v1": "v1", "v2": "v2", "v2-dense": "v2", "v3": "v2", "v3-dense": "v2", "v4": "v2", "v4-dense": "v2"} {
		t.Run(version, func(t *testing.T) {
			batches := sampleRecords()
			records, err := DecodeBatch(readSample(t, "payload-"+payload))
			if err != nil || !slices.EqualFunc(records, batches[0], func(a, b line.Record) bool { return sameRecord(canonical(a), b) }) {
				t.Errorf("the payload has other records: %v", err)
			}
			file := readSample(t, "segment-"+version)
			s, err := Open(bytes.NewReader(file), int64(len(file)))
			if err != nil {
				t.Fatal(err)
			}
			entries, err := s.Entries(nil, 1, 10)
			if err := errors.Join(err, s.Verify()); err != nil || len(entries) != len(batches) || !entries[2].Diverted {
				t.Fatalf("batches %v: %v", entries, err)
			}
			m, w := new(model), newWorld(1)
			for i, e := range entries {
				e.Payload = EncodeBatch(batches[i])
				m.add(&e.Batch, batches[i])
			}
			m.sort()
			checkBatches(t, version, s, m, w)
			checkBatches(t, "rewritten", segmentOf(t, s), m, w)
			for _, r := range batches[1][:4] {
				words := strings.Fields(r.Message)
				for _, text := range []string{words[0], words[1], words[3], words[len(words)-1], r.Fields[0].Value, r.Fields[2].Value} {
					q := syntax.MustParse(query.Quote(text))
					matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !q.Match(&l.Record) })
					checkScan(t, text, s, NewPlan(q.Plan), matches, allKeys, w)
					checkCount(t, text, s, NewPlan(q.Plan), matches, allKeys, w)
					checkMatchBatches(t, text, s, NewPlan(q.Plan), m, matches, w)
				}
			}
		})
	}
}

// While some member runs an earlier release, a segment must have nothing that it cannot read, even if its sources do.
func TestVersion3IsStillWritten(t *testing.T) {
	t.Parallel()
	records, r := frequentRecords(2), querytest.NewRandom(1)
	newest := fileOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	var older, dense bytes.Buffer
	if err := Version3.Write(&older, nil, openBytes(t, newest)); err != nil {
		t.Fatal(err)
	}
	if err := WriteDense(&dense, nil, openBytes(t, older.Bytes())); err != nil {
		t.Fatal(err)
	}
	for i, file := range [][]byte{newest, older.Bytes(), dense.Bytes()} {
		if trailer, err := columnar.ReadTrailer(bytes.NewReader(file), int64(len(file))); err != nil || trailer.Version != []int{4, 3, 3}[i] {
			t.Errorf("file %d has version %d: %v", i, trailer.Version, err)
		}
	}
	sources := map[string]Source{"older": openBytes(t, older.Bytes()), "dense": openBytes(t, dense.Bytes())}
	for range 100 {
		checkCountIn(t, sources, records, queryAbout(r, records[r.IntN(len(records))].Message))
	}
}

func TestAHastySegmentOfVariedTextGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	const words, gaps = 3000, " ,;:=-/("
	rng, r := rand.New(rand.NewPCG(1, 2)), querytest.NewRandom(1)
	records := make([]line.Record, 12_000)
	for i := range records {
		var message []byte
		for range 12 {
			word := rng.IntN(1 + rng.IntN(words))
			message = append(message, 'a'+byte(word%26), 'a'+byte(word/26%26), 'g'+byte(word/676), gaps[rng.IntN(len(gaps))])
		}
		records[i] = line.Record{Message: string(message)}
	}
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	var hasty bytes.Buffer
	if err := Newest.WriteHastily(&hasty, nil, table); err != nil {
		t.Fatal(err)
	}
	if full := fileOf(t, table); hasty.Len() >= len(full) {
		t.Errorf("it takes %d bytes, and %d with every place", hasty.Len(), len(full))
	}
	sources := map[string]Source{"hasty": openBytes(t, hasty.Bytes())}
	sources["merged"] = segmentOf(t, sources["hasty"])
	for range 100 {
		checkCountIn(t, sources, records, queryAbout(r, records[r.IntN(len(records))].Message))
	}
}

// A changed byte must give an error or the right lines, and Verify must notice.
func TestDamageIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	for _, file := range [][]byte{readSample(t, "segment-v1"), fileOf(t, sampleSource(t)), denseFileOf(t, sampleSource(t))} {
		scan := func() (Segment, []line.Line, error) {
			s, err := Open(bytes.NewReader(file), int64(len(file)))
			if err != nil {
				return nil, nil, err
			}
			lines, err := scanAll(t, s.Scan(NewPlan(syntax.MustParse(`order OR "Заказ" OR "at frame; at"`).Plan), allKeys, false), false)
			return s, lines, err
		}
		_, want, err := scan()
		if err != nil || len(want) == 0 {
			t.Fatal(len(want), err)
		}
		for at := len(file) - 1; at >= 0; at -= 1 + (len(file)-at)/20 {
			file[at] ^= 4
			s, got, err := scan()
			if err == nil {
				if !slices.EqualFunc(got, want, func(a, b line.Line) bool { return a.ID == b.ID && sameRecord(a.Record, b.Record) }) {
					t.Fatalf("damage at %d changed the lines", at)
				}
				err = s.Verify()
			}
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at %d gave %v", at, err)
			}
			file[at] ^= 4
		}
	}
}

// textSampleRecords make a filter of word pairs, a repeated line, ordered rare fields and pairs after escapes. They must never change.
func textSampleRecords() []line.Record {
	records := make([]line.Record, 600)
	for i := range records {
		random := uint64(i+1) * 0x9e3779b97f4a7c15
		word := func(n int) string {
			return strings.Map(func(r rune) rune { return r + 'k' - '0' }, fmt.Sprint(random>>(10*n)%1000))
		}
		records[i].Message = fmt.Sprintf("%s %s=%d %s%%20%d-4123 %s", word(0), word(1), i, word(2), 100+i, word(3))
		if i%4 == 0 {
			records[i].Message += "\n\tat Thread.run(Thread.java:83)"
		}
		records[i].Fields = []line.Field{{Name: "rare" + word(4), Value: word(5) + " " + word(0)}}
	}
	return records
}

// A search trusts the filters, so a change to their hashes would lose the matches in stored files.
func TestTheSampleOfTextIsSearchedRightly(t *testing.T) {
	t.Parallel()
	records := textSampleRecords()
	s := openBytes(t, readSample(t, "segment-v2-text"))
	for i := 0; i < len(records); i += 7 {
		words := strings.Fields(records[i].Message)
		for _, text := range []string{words[0] + " " + words[1], words[1], fmt.Sprint(100+i, "-4123 ", words[3]), words[len(words)-1], records[i].Fields[0].Value} {
			q := syntax.MustParse(query.Quote(text))
			want := len(slices.DeleteFunc(slices.Clone(records), func(r line.Record) bool { return !q.Match(&r) }))
			if got := countOf(t, s, q.Source); got != uint64(want) || want == 0 {
				t.Errorf("%s found %d lines, want %d", q.Source, got, want)
			}
		}
	}
}
