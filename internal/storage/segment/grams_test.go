package segment

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

func fileWithGrams(t testing.TB, sources ...Source) []byte {
	var file bytes.Buffer
	if err := Newest.WriteWithGrams(&file, nil, sources...); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// IDs of every length lie in groups of many sizes, so zones end both inside groups and between them, and fill more than a tile.
func TestTheIndexOfGramsChangesNoAnswer(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(4)
	var records []line.Record
	var ids, texts []string
	for size := 4; size <= 66; size++ {
		name, alphabet := r.Letters("ghijklmn", 8), []string{"0123456789abcdef", "0123456789ABCDEF"}[r.IntN(2)]
		id := func(size int) string {
			ids = append(ids, r.Letters(alphabet, size))
			return ids[len(ids)-1]
		}
		for range 70 + r.IntN(2400) {
			message := name + " " + id(size) + []string{"", "-" + id(4+size/4), fmt.Sprint(" ", r.Uint32()), " x" + r.Letters("01a", 6) + "9"}[size%4]
			trace := id(32)
			records = append(records, line.Record{Message: message, Fields: []line.Field{{Name: "trace", Value: trace}}})
			texts = append(texts, strings.ToLower(message+" "+trace))
			ids = append(ids, message[strings.LastIndexAny(message, " -")+1:])
		}
	}
	sealed := segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	indexed := checkDigest(t, openBytes(t, fileWithGrams(t, sealed)), sealed)
	piece := func() string {
		id := ids[r.IntN(len(ids))]
		size := min(len(id), 4+r.IntN(1+r.IntN(12)))
		return id[[]int{0, len(id) - size, r.IntN(len(id) - size + 1)}[min(r.IntN(5), 2)]:][:size]
	}
	forms := []string{`*%[1]s*`, `*%[1]s*`, `*%[1]s`, `%[1]s*`, `trace:*%[1]s*`, `/%[1]s\w/`, `/(%s|%s)/`, `*%[1]s*a*`, `trace:7* *%[1]s*`}
	for range race.Trials(300) {
		one, other := piece(), piece()
		source := fmt.Sprintf(forms[r.IntN(len(forms))], one, other)
		one, other = strings.ToLower(one), strings.ToLower(other)
		filter, want := syntax.MustParse(source).Filter, uint64(0)
		for i, text := range texts {
			if (strings.Contains(text, one) || strings.Contains(text, other)) && filter.Match(&records[i]) {
				want++
			}
		}
		if got := countOf(t, indexed, source); got != want {
			t.Errorf("%s: %d lines, want %d", source, got, want)
		}
	}
}

func TestTheIndexOfGramsSparesMostIDsUntilTheFileIsDense(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(5)
	var last string
	table := tableOf(t, 80_000, func(int) line.Record {
		last = r.Letters("0123456789abcdef", 64)
		return line.Record{Message: "trace " + last}
	})
	file := fileWithGrams(t, table)
	reader := &countingReader{ReaderAt: bytes.NewReader(file)}
	indexed, err := Open(reader, int64(len(file)))
	var dense bytes.Buffer
	if err == nil {
		err = WriteDense(&dense, nil, indexed)
	}
	if err != nil {
		t.Fatal(err)
	}
	if without := len(denseFileOf(t, table)); dense.Len() > without+without/100 {
		t.Errorf("the dense file has %d bytes, and %d if there was no index", dense.Len(), without)
	}
	for _, source := range []string{"*" + last[20:28] + "*", last[:8] + "*", "/" + last[50:58] + "./"} {
		reader.bytes = 0
		if got := countOf(t, indexed, source); got != 1 || reader.bytes > len(file)/6 {
			t.Errorf("%s found %d lines, and read %d bytes of %d", source, got, reader.bytes, len(file))
		}
		if got := countOf(t, openBytes(t, dense.Bytes()), source); got != 1 {
			t.Errorf("%s found %d lines in the dense file", source, got)
		}
	}
}

// gramsSampleRecords have just enough digits for an index of grams. They must never change.
func gramsSampleRecords() []line.Record {
	records := make([]line.Record, 3900)
	for i := range records {
		sum := sha512.Sum512(fmt.Append(nil, i))
		records[i].Message = fmt.Sprintf("layer %x of %X", sum[:32], sum[32:40])
		records[i].Fields = []line.Field{{Name: "trace", Value: hex.EncodeToString(sum[40:56])}}
	}
	return records
}

// A search trusts the index, so a change to the order of its bits would lose the matches in stored files.
func TestTheSampleOfGramsIsSearchedRightly(t *testing.T) {
	t.Parallel()
	records, r := gramsSampleRecords(), querytest.NewRandom(6)
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	if *writeSample {
		if err := os.WriteFile("testdata/segment-v3-grams", fileWithGrams(t, table), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	sample := checkDigest(t, openBytes(t, readSample(t, "segment-v3-grams")), table)
	sources := map[string]Source{"sample": sample}
	for range race.Trials(100) {
		record := records[r.IntN(len(records))]
		words := strings.Fields(record.Message)
		id, size := []string{words[1], words[3], record.Fields[0].Value}[r.IntN(3)], 5+r.IntN(8)
		checkCountIn(t, sources, records, "*"+id[r.IntN(len(id)-size+1):][:size]+"*")
	}
}
