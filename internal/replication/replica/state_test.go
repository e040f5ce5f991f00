package replica

import (
	"bytes"
	"flag"
	"os"
	"reflect"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var writeSample = flag.Bool("write-sample", false, "write the sample of the present format; never for one that has been released")

const samplePath = "testdata/record-v1"

func sampleState() state {
	return state{
		version: stateVersion,
		config: shardmap.Shard{
			ID: 7, Epoch: 5, Members: []shardmap.NodeID{a, b}, Leaving: c, Since: map[shardmap.NodeID]shardmap.Epoch{a: 1, b: 1, c: 4},
		},
		known:   map[shardmap.NodeID]msg.Incarnation{b: 2<<32 | 11, c: 1<<32 | 12},
		chain:   chain{{1<<32 | 13, 0, 0, 0, false}, {2<<32 | 14, 90, 0, 0, false}},
		cursors: map[shardmap.NodeID]msg.Cursor{b: {Incarnation: 2<<32 | 11, Pos: 99}},
		whole:   map[shardmap.NodeID]msg.Cursor{b: {Incarnation: 1<<32 | 15, Pos: 80}},
		lost:    true, hole: 40, end: 100,
	}
}

// Every release must read the records that earlier ones wrote.
func TestSampleRecord(t *testing.T) {
	want := sampleState()
	if *writeSample {
		if err := os.WriteFile(samplePath, pb.Append(nil, &want), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	record, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := loadState(record); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	want.version++
	if _, err := loadState(pb.Append(nil, &want)); err == nil {
		t.Error("a later version was read")
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(pb.Append(nil, new(sampleState())))
	f.Fuzz(func(t *testing.T, record []byte) {
		s, err := loadState(record)
		if err != nil {
			return
		}
		written := pb.Append(nil, &s)
		if again, err := loadState(written); err != nil || !bytes.Equal(pb.Append(nil, &again), written) {
			t.Errorf("%+v came back as %+v, %v", s, again, err)
		}
	})
}
