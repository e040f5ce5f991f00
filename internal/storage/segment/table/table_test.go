package table

import (
	"math"
	"testing"
	"time"
)

func TestStepsOfAnyLengthAlignToTheEpoch(t *testing.T) {
	const week = int64(7 * 24 * time.Hour)
	for _, length := range []int64{1, week, 7000 * week, 8000 * week, 15000 * week, math.MaxInt64 - 1} {
		for _, at := range []int64{0, length / 2, length - 1} {
			if got := StepOf(at, length); got != (Span{0, length - 1}) {
				t.Errorf("with steps of %d, %d is in %v", length, at, got)
			}
			if got := StepOf(-at-1, length); got != (Span{-length, -1}) {
				t.Errorf("with steps of %d, %d is in %v", length, -at-1, got)
			}
		}
	}
}
