package ship

import (
	"errors"
	"fmt"
	"slices"
)

// owed returns all that a run which has ended has left undone, or nil if every line that it was asked for is saved.
// stopped says that the reading was ended from outside.
func (s *shipper) owed(stopped bool) error {
	var all []error
	if s.report.lost {
		all = append(all, errors.New("some lines may be lost, as reported above"))
	}
	if len(s.report.problems) > 0 {
		all = append(all, errors.New("some input could not be read"))
	}
	if s.link.stuck.Load() {
		all = append(all, errLineTooLarge)
	}
	if s.link.withheld.Load() {
		all = append(all, errWithheld)
	}
	for _, p := range s.pipes {
		if stopped && (!s.Follow || p.isFile()) && !p.whole {
			skip := fmt.Sprintf("skip those, as with `tail -c +%d`", p.offset+1)
			if p.stream != nil && p.stream.packed {
				skip = "unpack it to plain UTF-8 with no byte-order mark, and then " + skip
			}
			all = append(all, fmt.Errorf("stopped after %d bytes of the text of %s: to go on with the same text, %s", p.offset, shownName(p.name), skip))
		}
	}
	if s.unsent() > 0 || stopped && s.tracker.isBehind() {
		advice := "run the same command to go on"
		if slices.ContainsFunc(s.Inputs, isAnonymous) {
			advice = "run ship again to go on, without the input that it has taken, as with `< /dev/null`"
		}
		all = append(all, errors.New("stopped before the end: "+advice))
	}
	return errors.Join(all...)
}

// isBehind reports whether some file has a backlog. The lines that a followed log has gained since it was last read are none.
func (t *tracker) isBehind() bool {
	unsettled := !t.scanned || t.undecided || len(t.moving)+len(t.abandoned) > 0
	return !t.follow && len(t.patterns) > 0 && unsettled || slices.ContainsFunc(t.files, func(f *file) bool {
		if f.packed {
			return !f.caughtUp && f.Finished == 0 && !f.cutShort
		}
		return !f.caughtUp && f.info.Size() > f.position()
	})
}
