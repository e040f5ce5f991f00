package stamp

import (
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // Zone names must work on a machine with no zone files.
)

// LoadZone reads a zone's name, such as Europe/Paris, or a fixed offset, such
// as +01:00. "Local" is refused, since it differs from machine to machine.
func LoadZone(name string) (*time.Location, error) {
	// An unescaped + in a URL arrives as a space.
	r := reader{s: strings.Replace(name, " ", "+", 1)}
	if r.numericOffset(false) && r.i == len(name) {
		return time.FixedZone(r.s, r.offset), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local {
		return nil, fmt.Errorf("%q is not a time zone: use a name such as Europe/Paris, or an offset such as +01:00", name)
	}
	return zone, nil
}
