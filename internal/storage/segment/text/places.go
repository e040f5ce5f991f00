package text

// A word's place is how many words come before it in its string. Strings are sorted by their patterns, so
// a string mostly has the words of the one before, in the same places. A list so holds runs of strings:
//
//	string 40   user 17 signed in       user    place 0 of strings 40 to 42
//	string 41   user 93 signed in       signed  place 2 of strings 40 to 42
//	string 42   user 93 signed out      93      place 1 of strings 41 to 42
//
// The runs are in the order of their ends. A step is the distance from the end of the run before, or from 0.
//
//	loose    for each run: 8 * step + min(length - 1, 7), its place, and from a length of 8 on, that less 8
//	packed   how many runs, size of the headers, a header for each block of blockRuns, the blocks
//	header   the sum of its steps, 2 * how many strings it spans + (1 if it has them all), its least place, u16 three widths
//	block    for each run, in those widths of bits: its step, its place less the least, its length - 1

const (
	// Later words of a string are listed with no place.
	maxPlaces = 1 << 16
	blockRuns = 64
	// A list of minPackedRuns is packed.
	minPackedRuns = 12
	// A step has the low bits of a loose run's length beside it.
	lengthBits, longLength = 3, 1<<3 - 1
)
