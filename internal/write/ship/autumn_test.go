package ship

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"
)

// wentBackAt returns a zone whose clocks went back by an hour at some moment.
func wentBackAt(t *testing.T, at time.Time) *time.Location {
	data := append([]byte("TZif"), make([]byte, 16)...)
	for _, n := range []int64{0, 0, 0, 1, 2, 2, at.Unix()} { // the tables' sizes, and the one change
		data = binary.BigEndian.AppendUint32(data, uint32(n))
	}
	data = append(binary.BigEndian.AppendUint32(append(data, 1), 7200), 0, 0)
	data = append(binary.BigEndian.AppendUint32(data, 3600), 0, 0, 'A', 0)
	zone, err := time.LoadLocationFromTZData("autumn", data)
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func TestALineThatIsWrittenAfterTheClocksWentBackIsInTheSecondPass(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(r *rig){
		"quiet":     func(*rig) {},
		"renamed":   func(r *rig) { r.rename("app.log", "app.log.1") },
		"truncated": func(r *rig) { r.truncate("app.log") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, start := newRig(t, "app.log"), time.Now()
			r.config.Zone = wentBackAt(t, start.Add(-20*time.Minute))
			var times []int64
			write := func(at time.Time) {
				r.logUntimed("app.log", at.In(r.config.Zone).Format(time.DateTime)+" INFO up")
				times = append(times, at.Unix())
			}
			write(start.Add(-70 * time.Minute))
			p := r.resting()
			between(r)
			write(time.Now())
			p.storesEachLineOnce()
			for i, record := range r.store.Records() {
				if off := record.Time/1e9 - times[i]; off != 0 {
					t.Errorf("line %d is stored %d s off", i, off)
				}
			}
		})
	}
}

func TestALogThatIsCopiedAfterTheClocksWentBackGoesByItsOrder(t *testing.T) {
	t.Parallel()
	r, now := newRig(t, "app.log"), time.Now()
	r.config.Zone = wentBackAt(t, now.Add(-20*time.Minute))
	for at := now.Add(-2 * time.Hour); at.Before(now); at = at.Add(time.Minute) {
		// The lines are long, so that they take several reads.
		r.logUntimed("app.log", fmt.Sprint(at.In(r.config.Zone).Format(time.DateTime), " INFO ", strings.Repeat("x", readBytes/16), " ", at.Unix()))
	}
	r.ship()
	records := r.store.Records()
	if len(records) != len(r.written) {
		t.Fatalf("stored %d of %d lines", len(records), len(r.written))
	}
	for i, record := range records {
		if !strings.HasSuffix(record.Message, fmt.Sprint(" ", record.Time/1e9)) {
			t.Fatalf("line %d of %d has another time than that of its writing", i, len(records))
		}
	}
}
