package catalog

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func someChange() Change {
	return Change{Add: []*Segment{{Name: "a", Bytes: 9, Spans: []table.Span{{First: 1, Last: 2}}, Shares: []Share{{Lines: 3}}, Votes: map[string]bool{"n1": true}}}}
}

// FuzzDamagedCommit overwrites and cuts a commit's bytes. It must then be refused, or say what it did.
func FuzzDamagedCommit(f *testing.F) {
	sound := objtest.Store{Objects: new(objtest.Objects)}
	writer := NewLog(sound, 0, 1)
	name := objstore.RecordName(writer.commits(), 1)
	if err := writer.Commit(f.Context(), someChange()); err != nil {
		f.Fatal(err)
	}
	want, _ := json.Marshal(writer.State)
	for _, at := range []uint{0, 5, 40} {
		f.Add(at, []byte{0xff}, uint(0))
		f.Add(at, []byte{}, at)
	}
	f.Fuzz(func(t *testing.T, at uint, damage []byte, cut uint) {
		stored, _ := sound.Read(t.Context(), name, 0, objstore.Whole)
		data, size := []byte(string(stored)), uint(len(stored))
		copy(data[at%size:], damage)
		store := objtest.Store{Objects: new(objtest.Objects)}
		if err := store.Create(t.Context(), name, data[:size-cut%size]); err != nil {
			t.Fatal(err)
		}
		reader := NewLog(store, 0, 1)
		err := reader.Follow(t.Context())
		if got, _ := json.Marshal(reader.State); err == nil && string(got) != string(want) {
			t.Fatalf("it is read as %s", got)
		}
	})
}

// FuzzRecords gives a reader any snapshot and commit whose checksums are right. What it accepts must be safe to use.
func FuzzRecords(f *testing.F) {
	snapshot, _ := json.Marshal(record{Format: format, Owner: 1, State: &State{Version: 1, Owner: 1, Segments: someChange().Add}})
	for _, change := range []string{
		`{"add":[null]}`, `{"add":[{"name":"b","shares":[{}],"cold":true}]}`, `{"add_indexes":[null]}`, `{"add_indexes":[{"name":"i","segments":["a","c"]}],"cold":["a"]}`,
		`{"remove":["a","b"],"mask":{"a":[1]},"vote":{"segment":"a","node":"n2"},"damaged":["a"],"remove_indexes":["i"]}`,
	} {
		f.Add(snapshot, []byte(`{"format":1,"owner":1,"change":`+change+`}`))
	}
	f.Add([]byte(`{"format":1,"state":{"version":1,"segments":[null],"indexes":[null]}}`), []byte(`{"format":1}`))
	f.Fuzz(func(t *testing.T, snapshot, commit []byte) {
		store := objtest.Store{Objects: new(objtest.Objects)}
		l := NewLog(store, 0, 1)
		if objstore.CreateRecord(t.Context(), store, l.commits(), 1, record{Format: format, Owner: 1}) != nil ||
			objstore.CreateRecord(t.Context(), store, l.snapshots(), 1, json.RawMessage(snapshot)) != nil ||
			objstore.CreateRecord(t.Context(), store, l.commits(), 2, json.RawMessage(commit)) != nil || l.Follow(t.Context()) != nil {
			return
		}
		for _, s := range l.Segments {
			l.Find(s.Name)
			s.IsCoveredBy(new(line.Boundary))
			s.Overlaps(math.MinInt64, s.MaxTime())
		}
	})
}
