package fanout

import (
	"testing"
	"testing/synctest"
	"time"
)

// gatewayAheadBy returns a gateway that has read the nodes' clocks.
func gatewayAheadBy(ahead time.Duration) *Cluster {
	c := &Cluster{}
	c.clock.known, c.clock.guessed = make(chan struct{}), make(chan struct{})
	close(c.clock.known)
	close(c.clock.guessed)
	c.clock.offset.Store(time.Now().UnixNano() - int64(Now()) - int64(ahead))
	return c
}

func TestASearchUpToNowReachesALineSavedThroughAnyGateway(t *testing.T) {
	skews := []time.Duration{-time.Hour, -1900 * time.Millisecond, -50 * time.Millisecond, 0, 50 * time.Millisecond, 1900 * time.Millisecond, time.Hour}
	synctest.Test(t, func(t *testing.T) {
		for _, writer := range skews {
			for _, reader := range skews {
				// Each time is given beside the nodes', by which a sender may date a line too.
				arrival, _ := gatewayAheadBy(writer).ArrivalTime(t.Context())
				now, _ := gatewayAheadBy(reader).WallClock(Now())
				dated := time.Duration(arrival-time.Now().UnixNano()) + writer
				end := time.Duration(now-time.Now().UnixNano()) + reader
				if dated > 0 || end < 0 || dated < -maxSkew || end > maxSkew {
					t.Errorf("a gateway %v ahead dates a line %v, and one %v ahead searches up to %v", writer, dated, reader, end)
				}
			}
		}
	})
}

func TestTheLatestTimeIsTheNodesWhateverTheGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, ahead := range []time.Duration{-time.Hour, -1500 * time.Millisecond, 0, 1500 * time.Millisecond, time.Hour} {
			c, theirs := gatewayAheadBy(ahead), time.Now().Add(-ahead).UnixNano()
			if late := time.Duration(c.LatestTime() - theirs); late != drift {
				t.Errorf("a gateway %v ahead is %v past the nodes", ahead, late)
			}
			offset := c.clock.offset.Load()
			c.clock.goByGuess(offset-int64(time.Minute), offset, ownOffset())
			if late := time.Duration(c.LatestTime() - theirs); late != drift {
				t.Errorf("a gateway %v ahead is %v past the later of two clocks that differ", ahead, late)
			}
		}
	})
}

func TestOneMachineThatIsALittleOffHidesNoLine(t *testing.T) {
	const second = int64(time.Second)
	for _, off := range []int64{-second, second} {
		// A gateway's clock is right or is that machine's, and it has heard all three machines or any two.
		var readings []reading
		for _, own := range []int64{0, off} {
			for _, heard := range [][]int64{{0, 0, off}, {0, 0}, {0, off}} {
				offset, _ := agreed(heard, 2)
				b := boundsOf(heard, 2, offset, 0)
				readings = append(readings, reading{own: own, earliest: offset - b.below, latest: offset + b.above})
			}
		}
		for _, writer := range readings {
			for _, reader := range readings {
				if writer.arrival() > reader.now() {
					t.Errorf("%+v dates a line after the end of a range of %+v", writer, reader)
				}
			}
		}
		if r := readings[0]; r.arrival() != 0 || r.now() != 0 {
			t.Errorf("one machine moved the time of a gateway that heard all: %+v", r)
		}
	}
}
