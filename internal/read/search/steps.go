package search

import (
	"errors"
	"fmt"
	"math"
	"time"
	_ "time/tzdata" // Zone names must work on a machine with no zone files.

	"github.com/shardlight/shardlight/internal/read/sum"
)

// readSteps reads the parameters step and zone.
func (c *Call) readSteps() (s sum.Steps, err error) {
	s.Length, err = c.Duration("step", 0, math.MaxInt64)
	if err != nil {
		return s, err
	}
	const day = 24 * time.Hour
	name := c.Form.Get("zone")
	if name == "" {
		return s, nil
	}
	s.Zone, err = time.LoadLocation(name)
	if err != nil || s.Zone == time.Local {
		return s, fmt.Errorf("zone must be a place's name, such as America/New_York or UTC, and is %.100q", name)
	}
	if s.Length > 0 && time.Hour%s.Length != 0 && (day%s.Length != 0 || s.Length%time.Hour != 0) && s.Length%day != 0 {
		return s, errors.New("with a zone, step must fit a day: give whole days, or 1, 2, 3, 4, 6, 8 or 12 hours, or a part of an hour such as 15m")
	}
	return s, nil
}
