package segment

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

var writeSample = flag.Bool("write-sample", false, "write the samples of the present format; never for one that has been released")

// sampleModel needs every kind of slot, plane, page and key. It must never change.
func sampleModel() *model {
	var m model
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
		m.add(records, batch == 2)
	}
	return &m
}

func sampleFile(t testing.TB, name string, present []byte) []byte {
	if *writeSample {
		must(t, os.WriteFile("testdata/"+name, present, 0o600))
	}
	data, err := os.ReadFile("testdata/" + name)
	must(t, err)
	return data
}

// Every release must read, and search rightly, what earlier ones wrote.
func TestSamplesOpen(t *testing.T) {
	m := sampleModel()
	records, err := DecodeBatch(sampleFile(t, "payload-v1", m.batches[0].Payload))
	must(t, err)
	if !slices.EqualFunc(records, m.records[0], func(a, b line.Record) bool { return sameRecord(tidy(a), b) }) {
		t.Error("the payload has other records")
	}
	s := openOf(t, nil, sampleFile(t, "segment-v1", fileOf(t, nil, memtableOf(t, 1, m.batches))))
	must(t, s.Verify())
	m.checkBatches(t, s)
	m.checkFields(t, s)
	m.checkScan(t, s, query.MustParse("*"), allKeys, false)
	for _, r := range m.records[1][:4] {
		words := strings.Fields(r.Message)
		for _, text := range []string{words[0], words[1], words[3], words[len(words)-1], r.Fields[0].Value, r.Fields[2].Value} {
			m.checkCount(t, s, query.MustParse(query.Quote(text)), 0, math.MaxInt64, 0, "level")
		}
	}
}

// A changed byte must give an error or the right lines, and Verify must notice.
func TestDamageIsNeverAnAnswer(t *testing.T) {
	m := sampleModel()
	file := fileOf(t, nil, memtableOf(t, 1, m.batches))
	all := NewPlan(query.MustParse("*"))
	want, err := scanAll(t, openOf(t, nil, file), all, allKeys, false)
	must(t, err)
	for at := len(file) - 1; at >= 0; at -= 1 + (len(file)-at)/40 {
		file[at] ^= 4
		s, err := Open(bytes.NewReader(file), int64(len(file)), NewCache(1<<30))
		if err == nil {
			got, scanErr := scanAll(t, s, all, allKeys, false)
			if scanErr == nil && !slices.EqualFunc(got, want, func(a, b line.Line) bool { return a.ID == b.ID && sameRecord(a.Record, b.Record) }) {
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
