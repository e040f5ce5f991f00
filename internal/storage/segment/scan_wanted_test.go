package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// scatteredFile has lines whose neighbours in time lie far away.
func scatteredFile(t *testing.T) []byte {
	return fileOf(t, tableOf(t, 8000, func(i int) line.Record {
		return line.Record{Time: int64(i), Message: fmt.Sprintf("%c%c sent %016x", 'g'+i%8, 'g'+i/8%8, uint64(i)*0x9e3779b97f4a7c15)}
	}))
}

func TestAWrongGuessOfTheWantedLinesChangesNone(t *testing.T) {
	t.Parallel()
	s, plan, keys := openBytes(t, scatteredFile(t)), NewPlan(syntax.MustParse("*").Plan), Range{After: line.MinKey, Before: line.MaxKey}
	want, wantErr := scanAll(t, s.Scan(plan, keys, true), true)
	guessing := plan.Wanting(func(next []line.Key) int { return rand.IntN(len(next) + 1) })
	got, err := scanAll(t, s.Scan(guessing, keys, true), true)
	if err != nil || wantErr != nil || len(want) == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d lines (%v) differ from %d (%v)", len(got), err, len(want), wantErr)
	}
}

func TestUnwantedLinesAreNotRead(t *testing.T) {
	t.Parallel()
	file, plan := scatteredFile(t), NewPlan(syntax.MustParse("*").Plan)
	bytesForOneLine := func(p *Plan) int {
		reader := &countingReader{ReaderAt: bytes.NewReader(file)}
		s, err := Open(reader, int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		scanner := s.Scan(p, Range{After: line.MinKey, Before: line.MaxKey}, true)
		defer scanner.Close()
		scanner.Expect(64)
		for step := Advanced; step == Advanced && err == nil; {
			step, err = scanner.Next()
		}
		reader.bytes = 0
		if err != nil || scanner.Record(new(line.Record)) != nil {
			t.Fatal("the first line cannot be read", err)
		}
		return reader.bytes
	}
	if alone, ahead := bytesForOneLine(plan.Wanting(func([]line.Key) int { return 0 })), bytesForOneLine(plan); alone > ahead/4 {
		t.Errorf("a line takes %d bytes by itself, and %d with the next 63", alone, ahead)
	}
}
