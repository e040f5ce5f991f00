package text

// Some words read as well as part of a line's head as of its message: the "+12" in
//
//	2027-01-05 10:00:00 +12 pallets at dock 20
//
// is a quantity among lines that have no offset, and an offset among lines that do. So each line votes in
// the poll of its layout, which is the lines of one source whose heads have one shape, and the majority
// decides. Where there is no majority, the line is read as it would be alone, and that is counted as a guess.
// So is a majority's verdict on a line that may well have a layout of its own.

// A trait is something that a layout may have, and that a message may mimic.
type trait uint8

const (
	timeSuffix     trait = iota // a zone or a year after the clock
	halfOfDay                   // AM or PM
	timeAfterLevel              // the time follows the level
	recordTime                  // an object behind the head has the line's time
	hostAndTag                  // a syslog host and program follow the time
	lateLevel                   // another word stands before the level
	traits
)

// A verdict is what some evidence says of a trait.
type verdict uint8

const (
	undecided verdict = iota
	present
	absent
)

// poll is the votes on one trait. A line that neither has it nor abstains votes against.
type poll struct {
	have, abstain int32
	// guesses counts, for each verdict, the lines that are then a guess.
	guesses [absent + 1]int32
	// overruledBy marks the verdicts under which some line would have been read otherwise than it was.
	overruledBy [absent + 1]bool
}

type layout struct {
	lines int32
	polls [traits]poll
	// lowest and highest bound the offsets of two digits. A zone's are at most an hour apart, unlike temperatures.
	lowest, highest int8
	// firstWord is a hash, for repeatsFirstWord.
	firstWord uint64
}

func (l *layout) verdict(t trait) verdict {
	votes := &l.polls[t]
	voters := l.lines - votes.abstain
	if voters < 2 || 2*votes.have == voters || t == timeSuffix && l.highest-l.lowest > 1 && 2*votes.have > voters {
		return undecided
	}
	if 2*votes.have > voters {
		return present
	}
	return absent
}

type layoutKey struct{ source, shape uint64 }

// maxLayouts bounds the memory of Layouts. Lines of further layouts are read alone.
const maxLayouts = 4096

// Layouts holds the votes of a request's or a file's lines. The zero value is ready to use.
type Layouts struct {
	// Closed says that the lines now being read have voted already.
	Closed bool
	// UsedVotes says that some line's reading rested on the votes.
	UsedVotes bool

	all     []layout
	indexes map[layoutKey]int
	lastKey layoutKey
	last    *layout
}

// enter returns a line's layout, or nil, and counts the line in it.
func (s *Layouts) enter(key layoutKey) *layout {
	if key != s.lastKey || s.last == nil {
		at, known := s.indexes[key]
		if !known && (s.Closed || len(s.all) == maxLayouts) {
			return nil
		}
		if !known {
			if s.indexes == nil {
				s.indexes = map[layoutKey]int{}
			}
			at, s.indexes[key] = len(s.all), len(s.all)
			s.all = append(s.all, layout{lowest: 24, highest: -24})
		}
		s.lastKey, s.last = key, &s.all[at]
	}
	if !s.Closed {
		s.last.lines++
	}
	return s.last
}

// Outcome reports whether the votes of later lines have changed how an earlier one should be read, and how many readings nothing supports.
func (s *Layouts) Outcome() (overruled bool, guesses int) {
	for i := range s.all {
		for t := range traits {
			votes, majority := &s.all[i].polls[t], s.all[i].verdict(t)
			overruled = overruled || votes.overruledBy[majority]
			guesses += int(votes.guesses[majority])
		}
	}
	return overruled, guesses
}

// Fade halves the votes of each layout that has more than some lines, so that a file's newer lines can outvote its older ones.
func (s *Layouts) Fade(lines int32) {
	for i := range s.all {
		for l := &s.all[i]; l.lines > lines; l.lines /= 2 {
			for t := range l.polls {
				l.polls[t] = poll{have: l.polls[t].have / 2, abstain: l.polls[t].abstain / 2}
			}
		}
	}
}

// Reset forgets every line.
func (s *Layouts) Reset() {
	clear(s.indexes)
	*s = Layouts{all: s.all[:0], indexes: s.indexes}
}
