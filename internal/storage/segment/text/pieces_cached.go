package text

import (
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// Where many words are random, such as tokens, finding those with a piece takes a millisecond a segment, and few have it.
// A search needs them twice, for the slots and for the text, and expressions that begin with the same word share them.
// So the cache keeps them from their first use.

const (
	// The words of a piece are kept if they cost minCachedCost to find, and are no more than
	// fewCachedWords, and one more for each costPerCachedWord. They then save far more for their bytes than a chunk does.
	minCachedCost     = 16 * costOfRead
	fewCachedWords    = 1024
	costPerCachedWord = 256
)

// pieceWords is the words of the vocabulary that may have a piece. If they are too many, complete is false and there are none.
type pieceWords struct {
	words    []foundWord
	complete bool
}

// cachedWordsWith returns the words that eachWordWith visits, if the cache has them or wants them.
func (c *Cursor) cachedWordsWith(s source, when page.When) (_ []foundWord, ok bool) {
	const usualBytes = 256
	t, most := s.term.Term, fewCachedWords+int(s.cost/costPerCachedWord)
	if len(t.Word) < tellingPieceBytes {
		return nil, false
	}
	found, ok := page.DerivedByName(c.file, page.PieceWords, needleOf(t), usualBytes, when, func() (pieceWords, int) {
		var words []foundWord
		c.eachWordWith(t, s.chunks, func(w foundWord) bool {
			words = append(words, w)
			return len(words) <= most
		})
		if len(words) > most {
			return pieceWords{}, 0
		}
		return pieceWords{words, true}, cap(words) * int(unsafe.Sizeof(foundWord{}))
	})
	return found.words, ok && found.complete
}
