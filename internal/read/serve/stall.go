package serve

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Stall holds each request For a time with some Probability, to test hedging.
// As a flag it is written 0.01:500ms.
type Stall struct {
	Probability float64
	For         time.Duration
}

// Set parses a flag.
func (s *Stall) Set(text string) error {
	probability, duration, _ := strings.Cut(text, ":")
	p, pErr := strconv.ParseFloat(probability, 64)
	d, dErr := time.ParseDuration(duration)
	if valid := pErr == nil && dErr == nil && p >= 0 && p <= 1 && d >= 0; !valid {
		return errors.New("want a probability from 0 to 1 and a duration, such as 0.01:500ms")
	}
	*s = Stall{p, d}
	return nil
}

func (s *Stall) String() string {
	if *s == (Stall{}) {
		return ""
	}
	return fmt.Sprintf("%g:%v", s.Probability, s.For)
}

// Type names the flag's value in help.
func (*Stall) Type() string { return "P:D" }

func (s *Stall) strikes() bool { return s.Probability > 0 && rand.Float64() < s.Probability }
