package text

// A word's context is a little of the text around one of its occurrences. The postings of a frequent word are
// divided by context, so that a search for a phrase or an expression can take or leave whole lists, and read no string.
// What a context has depends on what the writer has seen often so far:
//
//	seen often       text                context of the first word
//	nothing          took 512ms          none
//	the word         took 512ms          "took 5", two more digits, then a letter
//	                 ('Lyon', 'Paris')   "('Lyon', 'P"
//	                 not the one         "not the", then a gap
//	the two words    like Gecko) Safari  "like Gecko) "
//	several words    HTTP/1.1" 200       "HTTP/1.1" "
//
// Whatever a context says is true, so a reader relies on none of these choices.

// context is a context as it is stored: a head, the text, and a tail.
// The head has how many bytes of the text come before the word, and perhaps foldedFlag.
type context []byte

const (
	maxBeforeBytes = 2
	// foldedFlag says that the text is cut from the folded value. Without it, the value as it is shown is all ASCII, and has exactly this text.
	foldedFlag = 4
)

func (c context) before() int    { return int(c[0] &^ foldedFlag) }
func (c context) isFolded() bool { return c[0]&foldedFlag != 0 }
func (c context) text() []byte   { return c[1 : len(c)-1] }
func (c context) tail() tail     { return tail(c[len(c)-1]) }

// tail says what follows a context's text: four times a number of digits, plus what comes after those.
type tail uint8

// What comes after a tail's digits. A letter is an ASCII one, and a gap is any byte but such a letter or a digit.
const (
	thenAnything tail = iota
	thenEnd
	thenLetter
	thenGap

	oneDigit
)

func (t tail) digits() int { return int(t / oneDigit) }
func (t tail) then() tail  { return t % oneDigit }

// frequencies estimates how often each word, and each few words in a row, have been seen. Those whose hashes
// collide share a count. The hashes have no seed, so that the same strings always make the same file.
// Words, IDs and phrases each have their own counters. Three more bytes let the last be read as a uint32.
type frequencies [3<<frequencyBits + 3]uint8

// The first counter of each kind.
const wordCounters, idCounters, phraseCounters = 0, 1 << frequencyBits, 2 << frequencyBits

const (
	frequencyBits = 16
	// Only one string in sampledStrings is counted, so often is about 500 times. Fewer strings cost little to read.
	often, sampledStrings = 64, 8
	// A longer gap is cut.
	maxGapBytes = 5
	// The commonest words are short, and short words are few. So a next word of up to maxSpelledLetters is spelled out.
	maxSpelledLetters = 4
)

func (f *frequencies) count(counters []uint32) {
	for _, c := range counters {
		f[c] += 1 - f[c]/often
	}
}

const factor0, factor1, factor2, factor3 = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f, 0xa0761d6478bd642f, 0xe7037ed1a0b428db

// fixedHash is good only in its high bits.
func fixedHash(a, b, c, d uint64) uint64 { return a*factor0 + b*factor1 + c*factor2 + d*factor3 }
