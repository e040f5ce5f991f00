package line

import (
	"reflect"
	"testing"
)

func TestBoundariesJoin(t *testing.T) {
	early := &Boundary{Before: Horizons{{0, 10}, {7, 30}}, Archive: "a", Version: 9}
	late := &Boundary{Before: Horizons{{0, 20}}, Archive: "a", Version: 4}
	anew := &Boundary{Before: Horizons{{0, 50}}, Archive: "b", Version: 2}
	resting := func(commits ...Commit) *Boundary {
		return &Boundary{Before: late.Before, Archive: "a", Version: commits[0].Version, Commits: commits}
	}
	waiving := &Boundary{Before: late.Before, Archive: "b", Version: 1, Era: 1, Waived: late.Before}
	for _, c := range []struct{ a, b, want *Boundary }{
		{nil, early, early},
		{resting(Commit{1, 5, 77}), resting(Commit{2, 9, 88}), resting(Commit{2, 9, 88}, Commit{1, 5, 77})},
		{resting(Commit{1, 5, 77}), resting(Commit{1, 9, 88}), resting(Commit{1, 9, 88})},
		{late, waiving, waiving},
		{early, waiving, &Boundary{Before: Horizons{{0, 20}, {7, 30}}, Archive: "b", Version: 1, Era: 1, Waived: late.Before, Orphaned: early.Before}},
		{early, late, &Boundary{Before: Horizons{{0, 20}, {7, 30}}, Archive: "a", Version: 9}},
		{early, anew, &Boundary{Before: Horizons{{0, 50}, {7, 30}}, Archive: "b", Version: 2, Orphaned: early.Before}},
	} {
		joined := c.a.Join(c.b)
		if !reflect.DeepEqual(joined, c.want) || !reflect.DeepEqual(c.b.Join(c.a), c.want) {
			t.Errorf("%+v and %+v give %+v", c.a, c.b, joined)
		}
		if joined.Join(c.a) != joined || joined.Join(c.b) != joined { // A barrier takes a new pointer for a change.
			t.Errorf("%+v changes again", joined)
		}
	}
}
