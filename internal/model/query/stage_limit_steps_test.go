package query

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestOnlyTheRowsThatAStepLimitKeepsCanBeTooLarge(t *testing.T) {
	const kept, rowBytes = 4, 1 << 20
	by := map[string]string{"id": strings.Repeat("x", rowBytes)}
	for spare, want := range map[int]error{1: nil, 0: ErrRowsTooLarge, -100: ErrRowsTooLarge} {
		first := &FirstRows{N: 1}
		sink, steps := (&StepLimit{N: kept}).Feed(first, nil), MaxHeldBytes/rowBytes/kept-spare
		var err error
		for i := 0; i < 10*kept*steps && err == nil; i++ {
			err = sink.Add(&Row{Time: time.Unix(int64(i%steps), 0), By: by})
			if sink.Bytes() > MaxHeldBytes*3/2 {
				t.Fatalf("%d steps hold %d bytes", steps, sink.Bytes())
			}
		}
		if err == nil {
			err = sink.Close()
		}
		if !errors.Is(err, want) {
			t.Errorf("%d steps gave %v, want %v", steps, err, want)
		}
	}
}
