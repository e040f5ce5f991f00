package v1

import (
	"reflect"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestWindowsOfAnySizeGiveTheSameLines(t *testing.T) {
	read := func(windowBytes int) (batches [][]line.Record, windows int) {
		files, _ := samples(t)
		b := files[0].Blocks[0]
		l, _, err := b.readTimes()
		if err != nil {
			t.Fatal(err)
		}
		b.divide(l.windows(windowBytes))
		err = b.Read(b.Info().Positions(), func(_ line.Pos, _ *line.Batch, records []line.Record) error {
			batches = append(batches, records)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return batches, len(*b.windows.Load())
	}
	want, one := read(windowBytes)
	got, many := read(1)
	if one != 1 || many != len(want) || many < 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d windows give other lines than %d", many, one)
	}
}
