package deletion

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// storedVolume has an entry with no record, a part that lists line 2 of a batch, and a delete of the customers c1 and c2.
const storedVolume = "534c444c0401000000000000000065000000000000004a534c444c0364000000000000000000000000000000000000000000000000080102000000616e6e0000" +
	"0000000000000000000000000000000000000000000005000000000000000102006600000000000000c402534c444c0364000000000000000000000000000000" +
	"32000000000000009c02c3c1206db160303a46382ae1902dea8d44d8af36bf08e99623404880b38c523b58186e0906d1f4cfdf2e17810f49c70178e9cf71a1b2" +
	"e3f36171f708763acc93068e542f523d92ac719c2ec4894a68883fb5d10b3dfe414cf17e7adca8ff88af13a1cbd0204ee759e97228f96fb58f9eea2677526221" +
	"35db2061f0dbdb96a84a9ffa5f715f4a086f3b90dd8764c2cc603387c31e0c5b48107e92213429ff4c952dc8440abc0db6ef405b3a0151b3012538486447ab5f" +
	"70973478704f9628b54f4cb9a56a4a7be2946469df79c8f2410c9c03453b861c18803f2c65c9aa892b92dc5684416ac24d8169b090551aa396e28bd43c7da153" +
	"6fc3e235f9fa1788e909cb9301cec7f8f8c6d59e3b3f9d88742fc15f84343fcfcef5f368bd49080002000000616e6e"

func TestAStoredVolumeKeepsItsMeaning(t *testing.T) {
	data, _ := hex.DecodeString(storedVolume)
	r, err := Decode(data)
	if err == nil {
		r, err = r.Unlock(nil)
	}
	if err != nil || r.Count() != 3 || r.Lines() != 1 || r.ForgotQuery() {
		t.Fatalf("%+v, %v", r, err)
	}
	var records []line.Record
	for _, customer := range []string{"c1", "c11", "listed", `["c2"]`, "C2"} {
		records = append(records, line.Record{Time: 5, Fields: []line.Field{{Name: "customer", Value: customer}}})
	}
	for arrival, want := range map[int64][]int{99: {0, 2, 3}, 100: {2}} {
		own := slices.Clone(records)
		_, _, _, err := Set{r}.Blank(&line.Batch{BatchRef: line.BatchRef{MinTime: 5}, MaxTime: 5, Arrival: arrival}, own)
		for i := range own {
			if IsTombstone(&own[i]) != slices.Contains(want, i) || err != nil {
				t.Errorf("arriving at %d, line %d becomes %+v: %v", arrival, i, own[i], err)
			}
		}
	}
	var notes []Note
	_ = r.Each(0, func(m Member) error { // It fails only as this function does.
		if m.Note() != nil {
			notes = append(notes, *m.Note())
		}
		return nil
	})
	if !slices.Equal(notes, []Note{{"ann", 2, true}, {"ann", 2, false}}) {
		t.Errorf("the notes are %+v", notes)
	}
	for end := range data {
		if cut, err := Decode(data[:end]); !errors.Is(err, ErrDamaged) && cut.Count() == r.Count() {
			t.Fatalf("its first %d bytes pass for all of it", end)
		}
	}
}
