package frozen

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

var (
	spellings = []string{
		"2027-01-05T10:00:00.123Z", "2026/10/25 2:30:00,5", "2026.3.29_02:30", "20270105T100000.5+0100", "Tue, 05 Jan 2027 10:00:00 PM GMT+01:00",
		"17/March/2026:12:05:03 AM -0700 MST m=+0.01", "Sunday Feb 29, 2028, 9:00 CST", "Tue Jan  5 10:00:00 CET 2027", "Jul  2 10:00:00",
		"1799143200.123", "1.8e18", "1970-01-01 00:00:00", "1678-01-01 00:00:00", "2026-10-25 02:30:00",
	}
	pieces = strings.Split("| | | |0|1|13|60|2027|:|:123|,|.|-|/|_|+|T|t|Z|z|PM|AM|pm|P.M.|UTC|cet|IST|Sept|June|Tues|Mon|+2|+05:30|e|[|x|\u00a0|Europe/Paris", "|")
)

func expectSame(t *testing.T, text string, zone *time.Location, near int64) {
	want, wantOK := Context{Zone: zone, Near: near}.Parse(text)
	got, ok := stamp.Context{Zone: zone, Near: near}.ParseBase(text)
	if ok != wantOK || ok && want != (Stamp{Nanos: got.Nanos, NoZone: got.NoZone, NoYear: got.NoYear}) {
		t.Fatalf("%q in %v near %d gives %+v (%t), and in the first release %+v (%t)", text, zone, near, got, ok, want, wantOK)
	}
}

func TestBaseTimesAreTheFirstReleases(t *testing.T) {
	paris, err := time.LoadLocation("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2_000_000 {
		text := spellings[random.IntN(len(spellings))]
		for range random.IntN(4) {
			at := random.IntN(len(text) + 1)
			text = text[:at] + pieces[random.IntN(len(pieces))] + text[min(len(text), at+random.IntN(5)):]
		}
		near := random.Int64N(2) * (1_790_000_000 + random.Int64N(70_000_000)) * 1e9
		expectSame(t, text, []*time.Location{nil, time.UTC, paris}[random.IntN(3)], near)
	}
}

// A zone that is added to the live reader's list must not count here.
func TestBaseZonesAreTheFirstReleases(t *testing.T) {
	var each func(name string)
	each = func(name string) {
		expectSame(t, "2027-01-05 10:00:00 "+name, nil, 0)
		for letter := 'A'; letter <= 'Z' && len(name) < 4; letter++ {
			each(name + string(letter))
		}
	}
	each("")
}

func FuzzBaseTimes(f *testing.F) {
	for _, text := range spellings {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { expectSame(t, text, nil, 1_799_143_200e9) })
}
