package text

// A word's context is the text around one of its occurrences. The postings of a word are divided by
// context, so that a search can take or leave whole lists. Whatever a context says is true of the value.

// context is how version 3 stores one, and how terms and provers are shown those of any version: a head, the text, and a tail.
// The head has how many bytes of the text come before the word, and perhaps foldedFlag.
type context []byte

const (
	maxBeforeBytes = 2
	// foldedFlag says that the text is cut from the folded value. Without it, the value as it is shown
	// has exactly this text, and that is ASCII, as are the tail and the byte after it.
	foldedFlag = 4
	// startsValueFlag, which is never stored, says that the text starts its value.
	startsValueFlag = 8
)

func (c context) before() int    { return int(c[0] % foldedFlag) }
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
	// notUnderscore, which version 3 lacks, is added to thenGap if that byte is no "_". So \b holds before it.
	notUnderscore tail = 64
)

func (t tail) digits() int { return int(t % notUnderscore / oneDigit) }
func (t tail) then() tail  { return t % oneDigit }
