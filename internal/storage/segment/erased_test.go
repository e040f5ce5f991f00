package segment

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

// withSecret returns batches in which the doomed lines have a secret everywhere, beside values that they share with the others.
func withSecret(t *testing.T, secret string, doomed func(row int) bool) (*model, deletion.Set) {
	m, keys := new(model), []line.Key(nil)
	for number := range 4 {
		records := make([]line.Record, 300)
		for i := range records {
			row, own := number*len(records)+i, "kept"
			if doomed(row) {
				own = secret
			}
			records[i] = line.Record{Time: int64(row+1) * 1e6, Message: fmt.Sprintf("%s paid order %s%d", own, own, row), Fields: []line.Field{
				{Name: "host", Value: fmt.Sprint(own, row%3)},
				{Name: "level", Value: "info"},
				{Name: "of_" + own, Value: "shared"},
				{Name: "tags", Value: fmt.Sprintf(`["shared","%s"]`, own)},
				{Name: fmt.Sprint("u_rare", row%200), Value: own},
				{Name: fmt.Sprint("v_", own, row), Value: "shared"},
			}}
		}
		m.add(newBatch(uint64(number), records), records)
	}
	for row, l := range m.lines {
		if doomed(row) {
			keys = append(keys, l.Key())
		}
	}
	r, err := deletion.Decode(deletion.Encode(keys))
	if err != nil {
		t.Fatal(err)
	}
	return m, deletion.Set{r}
}

// A file is compressed, so a search of its bytes would prove nothing. If it is the same for any secret, no part of it holds one.
func TestAnErasedSegmentDoesNotDependOnTheErasedText(t *testing.T) {
	for name, doomed := range map[string]func(row int) bool{
		"one line":     func(row int) bool { return row == 700 },
		"a batch":      func(row int) bool { return row < 300 },
		"every other":  func(row int) bool { return row%2 == 1 },
		"all but some": func(row int) bool { return row%400 != 7 },
		"all":          func(int) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var files [2][]byte
			for i, letter := range []string{"x", "z"} {
				m, set := withSecret(t, strings.Repeat(letter, 12), doomed)
				erased, err := Hide(set, nil).Erased(segmentOf(t, memtableOf(t, 1, m.batches).Snapshot()), nil)
				if err != nil {
					t.Fatal(err)
				}
				var file bytes.Buffer
				if err := Newest.WriteWithGrams(&file, nil, erased); err != nil {
					t.Fatal(err)
				}
				files[i] = file.Bytes()
				if digestOf(t, openBytes(t, files[i])) != digestOf(t, memtableOf(t, 1, blanked(t, m, set).batches).Snapshot()) {
					t.Error("the erased segment has other lines")
				}
			}
			if !bytes.Equal(files[0], files[1]) {
				t.Errorf("the files differ, and have %d and %d bytes", len(files[0]), len(files[1]))
			}
		})
	}
}
