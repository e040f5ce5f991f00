package text

import (
	"cmp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// Evidence is what is known of a line from outside it. With the zero value, a line is read alone.
type Evidence struct {
	// Layouts has the votes of the line's neighbours, and Source tells apart those of other files or programs.
	Layouts *Layouts
	Source  uint64
	// Sent is when the line was sent or its file last changed, and Previous the time of the line before. Either may be 0.
	Sent, Previous int64
	// Observed says that Sent is when a runtime or a collector saw this very line.
	Observed bool
	// TimeKnown says that the caller has no use for the line's time.
	TimeKnown bool
}

// fewVoters is how many lines a layout needs before further ones are unlikely to change its verdict.
const fewVoters = 20

// addShape appends to a shape the kind of byte that text has at an index: a digit, a letter, or that very sign.
func addShape(shape uint64, text string, at int) uint64 {
	switch {
	case uint(at) >= uint(len(text)):
		return shape << 7
	case isDigit(text[at]):
		return shape<<7 ^ '0'
	case isLetter(text[at]):
		return shape<<7 ^ 'a'
	}
	return shape<<7 ^ uint64(text[at])
}

// enterByTime finds the layout of a line whose time, without any suffix, lies between start and end.
func (r *Reader) enterByTime(head string, start, end int) {
	for end > start && !isDigit(head[end-1]) { // such as AM or PM
		end--
	}
	written := head[start:end]
	shape := addShape(addShape(1, head, start-1), written, 0)
	if written != "" && isDigit(written[0]) { // A day after a month's name may be padded with a space.
		shape = addShape(shape, written, len("2027"))
	}
	shape = addShape(addShape(shape, written, len("2027-01-05")), written, len("2027-01-05T10:00:00"))
	if r.line.Stamp.Suffix == 0 && !r.line.Stamp.NoZone {
		shape = ^shape
	}
	r.enter(shape)
}

// enterByLevel finds the layout of a line whose head starts with no time, and has a level at an index.
func (r *Reader) enterByLevel(head string, at int) {
	for at < len(head) && isLetter(head[at]) {
		at++
	}
	r.enter(addShape(addShape(0, head, 0), head, at))
}

func (r *Reader) enter(shape uint64) {
	if r.Layouts == nil {
		return
	}
	key := layoutKey{r.Source, shape}
	if r.line.Source != "" {
		key.source ^= xxh3.HashString(r.line.Source)
	}
	r.layout = r.Layouts.enter(key)
}

// vote casts the line's vote on a trait: for it if the line has it, and otherwise an abstention.
func (r *Reader) vote(t trait, has bool) {
	switch {
	case r.layout == nil || r.Layouts.Closed:
	case has:
		r.layout.polls[t].have++
	default:
		r.layout.polls[t].abstain++
	}
}

// isSupported reports whether most lines so far have a trait. It spares the caller a look at other evidence.
func (r *Reader) isSupported(t trait) bool {
	if r.layout == nil || r.layout.verdict(t) != present {
		return false
	}
	r.Layouts.UsedVotes = true
	r.layout.polls[t].overruledBy[undecided], r.layout.polls[t].overruledBy[absent] = true, true
	return true
}

// readings says, for each verdict of a layout's lines, whether something then holds of the line.
type readings [absent + 1]bool

// decide picks the reading that the votes so far call for. has says when the line has the trait, and isGuess when that may well be wrong.
func (r *Reader) decide(t trait, has, isGuess readings) bool {
	if r.layout == nil {
		return has[undecided]
	}
	votes, majority := &r.layout.polls[t], r.layout.verdict(t)
	for v := range has {
		votes.overruledBy[v] = votes.overruledBy[v] || has[v] != has[majority]
		if isGuess[v] && !r.Layouts.Closed {
			votes.guesses[v]++
		}
	}
	r.Layouts.UsedVotes = true
	r.line.WantsVotes = r.line.WantsVotes || r.layout.lines < fewVoters
	r.line.GuessedTime = r.line.GuessedTime || isGuess[majority] && t <= recordTime
	return has[majority]
}

// settleSuffix decides whether the zone, AM or PM, or year that ends the time between start and end is rather the message's first word.
// It returns the time's end.
func (r *Reader) settleSuffix(head string, start, end int) int {
	l := &r.line
	bare := end - int(l.Stamp.Suffix)
	suffix, after := strings.TrimPrefix(head[bare:end], " "), head[end:]
	t := timeSuffix
	if last := strings.TrimRight(suffix, "."); len(suffix) <= len("p. m.") && last[len(last)-1]|0x20 == 'm' {
		t = halfOfDay
	}
	r.vote(t, true)
	short := len(suffix) == len("+03") && isDigit(suffix[1])
	if short && r.layout != nil {
		hours := int8(10*(suffix[1]-'0') + suffix[2] - '0')
		if suffix[0] == '-' {
			hours = -hours
		}
		r.layout.lowest, r.layout.highest = min(r.layout.lowest, hours), max(r.layout.highest, hours)
	}
	isAhead := r.Sent != 0 && l.Stamp.Nanos > r.Sent && !stamp.Close(l.Stamp.Nanos, r.Sent)
	padded := len(suffix) >= len("+03") && !isDigit(suffix[0]) && suffix[1] == '0' // as few quantities are
	if (!short || padded && !isAhead) && r.isSupported(t) {
		return end
	}
	without, _, ok := r.clock.Prefix(head[start:bare])
	if !ok || without.Nanos == l.Stamp.Nanos {
		return end
	}
	// No message has begun if more of a head follows.
	level, _ := findLevel(after, 3, false)
	headFollows := level != "" || strings.HasPrefix(after, " [") || len(after) > 1 && columnEdges[after[0]] && after[1] != ' '
	byPrevious, bySending := closer(l.Stamp, without, r.Previous), closer(l.Stamp, without, r.Sent)
	if !short && (headFollows || padded && len(suffix) == len("+0100")) && (!isAhead || bySending != absent) {
		return end // No quantity is written so, though -05:30 may be a duration.
	}
	if bySending == absent && !isAhead && (headFollows || padded && !short) {
		bySending = undecided // A backlog as old as its offset would be live without it.
	}
	evidence := cmp.Or(bySending, byPrevious)
	// Not even a majority puts a live line in the future.
	has := readings{present: !short || !isAhead || bySending != absent}
	has[undecided] = evidence == present || evidence == undecided && (!short || padded || headFollows || head[bare] != ' ')
	// A minority may be another program's lines.
	has[absent] = byPrevious == present || headFollows && (evidence == present || evidence == undecided && padded)
	unsettled := evidence == undecided || padded && bySending == absent && !isAhead
	var isGuess readings
	if !r.TimeKnown {
		isGuess[undecided] = unsettled && (short || !headFollows)
		isGuess[present] = has[present] && short && !padded && !headFollows && bySending != present
		isGuess[absent] = !has[absent] && !short && (unsettled || padded)
	}
	if r.decide(t, has, isGuess) {
		return end
	}
	l.Stamp = without
	if without.Suffix > 0 {
		return r.settleSuffix(head, start, bare)
	}
	return bare
}

// closer returns present if only the time with its suffix is close to a known time, and absent if only the one without is.
func closer(with, without stamp.Stamp, known int64) verdict {
	switch fits := stamp.Close(with.Nanos, known); {
	case fits == stamp.Close(without.Nanos, known):
		return undecided
	case fits:
		return present
	}
	return absent
}

// isOwnTime decides whether a time behind the level, or in an object behind the head, is the line's own.
// inHead says that it stands where loggers put theirs, and so outranks a collector's.
func (r *Reader) isOwnTime(t trait, nanos int64, inHead bool) bool {
	r.vote(t, true)
	isPresent := stamp.Close(nanos, r.Sent) // Then it is right enough, whether or not it is the line's own.
	has := readings{undecided: isPresent || inHead || !r.Observed, present: true, absent: isPresent && inHead}
	return r.TimeKnown || r.isSupported(t) || r.decide(t, has, readings{undecided: !isPresent && !r.Observed, absent: !isPresent && inHead})
}
