package deletion

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func folded(t testing.TB, rules []Rule) (singles Set, volume *Record) {
	t.Helper()
	var members []Member
	for _, rule := range rules {
		rule.Note = &Note{Values: rule.Values()}
		r, err := New(rule, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		singles, members = append(singles, r), append(members, Member{rule.Before, r})
	}
	volume, err := NewVolume(members)
	if err == nil {
		volume, err = volume.Unlock(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return singles, volume
}

func TestAVolumeOfListsTakesWhatItsMembersDo(t *testing.T) {
	seed := rand.Uint64()
	random, fields, taken := rand.New(rand.NewPCG(seed, 0)), []string{"customer", "customer.id", "level"}, 0
	value := func() string { return fmt.Sprintf("%c%d", "cC"[random.IntN(2)], random.IntN(60)) }
	for range 200 {
		rules := make([]Rule, 1+random.IntN(12))
		for i := range rules {
			rules[i] = Rule{Scope: Scope{1 + random.Int64N(4), random.Int64N(3), 3 + random.Int64N(8)}, Filter: OfValues(fields[random.IntN(3)], []string{value(), value(), value()})}
			if random.IntN(3) == 0 {
				rules[i].Datasets = []line.Dataset{line.Dataset(random.IntN(2))}
			}
		}
		singles, volume := folded(t, rules)
		batch, want := &line.Batch{MaxTime: 9, Arrival: random.Int64N(4)}, make([]line.Record, 50)
		for i := range want {
			text := fmt.Sprintf([]string{"%s", `["x",%q]`, `[{"id":%q}]`}[random.IntN(3)], value())
			want[i] = line.Record{Time: random.Int64N(10), Fields: []line.Field{{Name: fields[random.IntN(3)], Value: text}}}
		}
		got := slices.Clone(want)
		deleted, _, _, _ := singles.Blank(batch, want) // Only a volume can fail.
		if _, _, _, err := (Set{volume}).Blank(batch, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %+v, %v\nwant %+v", seed, got, err, want)
		}
		taken += deleted
	}
	if taken == 0 {
		t.Error("no rule took a line")
	}
}

// BenchmarkOldLinesPastLists is a restore of 1,000 lines that arrived before every delete of a volume.
func BenchmarkOldLinesPastLists(b *testing.B) {
	for _, shape := range [][2]int{{25, 10_000}, {1000, 10}} {
		b.Run(fmt.Sprintf("%d lists of %d", shape[0], shape[1]), func(b *testing.B) {
			rules, values := make([]Rule, shape[0]), make([]string, shape[1])
			for i := range rules {
				for j := range values {
					values[j] = fmt.Sprint("gone-", i, "-", j)
				}
				rules[i] = Rule{Scope: Scope{1, math.MinInt64, math.MaxInt64}, Filter: OfValues("customer", values)}
			}
			_, volume := folded(b, rules)
			records := make([]line.Record, 1000)
			for i := range records {
				records[i] = line.Record{Message: "paid", Fields: []line.Field{{Name: "customer", Value: fmt.Sprint("kept-", i)}}}
			}
			blank := func() {
				if deleted, _, _, err := (Set{volume}).Blank(new(line.Batch), records); deleted > 0 || err != nil {
					b.Fatal(deleted, err)
				}
			}
			blank() // It opens the volume.
			for b.Loop() {
				blank()
			}
		})
	}
}
