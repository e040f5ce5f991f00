package settings

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// anySet has few names and revisions, so that they often collide.
func anySet(t *rapid.T, label string) Set {
	return Of(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Entry {
		name := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "name")
		e := Rates.Remove(name)
		if rate := rapid.IntRange(0, 2).Draw(t, "rate"); rate > 0 && name != "" {
			e = Rates.Put(name, Rate(rate))
		}
		e.Revision = Revision{Era: rapid.Uint64Range(0, 1).Draw(t, "era"), At: rapid.Int64Range(0, 2).Draw(t, "at")}
		return e
	}), 0, 4).Draw(t, label)...)
}

func TestSetsMergeAlikeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := anySet(t, "a"), anySet(t, "b"), anySet(t, "c")
		all := Merge(Merge(a, b), c)
		for _, other := range []Set{Merge(a, Merge(b, c)), Merge(Merge(c, b), a), Merge(all, b)} {
			if !other.Equal(all) {
				t.Fatalf("%+v is not %+v", other, all)
			}
		}
		var decoded Set
		if err := pb.Decode(pb.Append(nil, &all), &decoded); err != nil || !decoded.Equal(all) || Print(decoded) != Print(all) {
			t.Fatalf("decoded as %+v, %v", decoded, err)
		}
	})
}

func TestAChangeOutranksAllBeforeItByAnyClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := anySet(t, "old")
		next := old.With(rapid.Int64Range(-1, 4).Draw(t, "now"), Rates.Put("a", 9), Rates.Remove("b"))
		for _, s := range []Set{Merge(old, next), Merge(old, next.Since(old.Latest()))} {
			if rate, _ := Rates.Get(s, "a"); rate != 9 || !slices.Equal(Rates.Names(s), []string{"a"}) {
				t.Fatalf("got %+v", s)
			}
		}
	})
}

// A count would give the first history the higher revision, since it has more changes.
func TestTwoRecoveriesFromOneSetOrderTheirChangesByTime(t *testing.T) {
	const year = 365 * 86400e9
	for _, poisonedUntil := range []int64{0, year} {
		common := Set{}.With(1+poisonedUntil, Rates.Put("a", 1))
		first := common.With(10, Rates.Put("a", 2)).With(11, Rates.Put("a", 9))
		second := common.With(20, Rates.Put("a", 3))
		if rate, _ := Rates.Get(Merge(first, second), "a"); rate != 3 {
			t.Errorf("after a change at %d, the rate is %d", poisonedUntil, rate)
		}
	}
}

func TestAnEntryOfAnUnknownKindIsKept(t *testing.T) {
	s := Of(Entry{Kind: "later", Name: "a", Value: []byte("[1]")})
	var decoded Set
	if err := pb.Decode(pb.Append(nil, &s), &decoded); err != nil || !decoded.Equal(s) || decoded.IsEmpty() {
		t.Errorf("got %+v, %v", decoded, err)
	}
}

func TestAKindStopsAtItsLimits(t *testing.T) {
	var live, tombstones []Entry
	for i := range 12_000 {
		name := fmt.Sprintf("%064d", i)
		live, tombstones = append(live, Rates.Put(name, 1000)), append(tombstones, Rates.Remove(name))
	}
	full, err := Set{}.Change(1, live[:Rates.Max]...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := full.Change(2, live[Rates.Max]); err == nil || !strings.Contains(err.Error(), "at most 1000") {
		t.Errorf("one more rate gives %v", err)
	}
	if _, err := full.Change(2, tombstones...); err == nil || !strings.Contains(err.Error(), "1024 KiB") {
		t.Errorf("many tombstones give %v", err)
	}
	overfull := full.With(2, tombstones[Rates.Max:]...)
	if _, err := overfull.Change(3, tombstones[0], Revoked.Put("a1", struct{}{})); err != nil {
		t.Errorf("a full kind stops a removal, or another kind: %v", err)
	}
}
