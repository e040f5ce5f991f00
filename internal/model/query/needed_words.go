package query

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// Word is the hash of one of the IndexWords.
type Word uint64

// Words is those of some lines. Nil stands for any.
type Words map[Word]bool

// WordsOf returns the words of some lines' messages, values and names.
func WordsOf(records []line.Record) Words {
	var scratch []byte
	words := Words{}
	add := func(word []byte) { words[Word(xxh3.Hash(word))] = true }
	for i := range records {
		IndexWords(records[i].Message, &scratch, add)
		for _, f := range records[i].Fields {
			if pushed.IsHidden(f.Name) { // The line has names that are not those of its fields.
				return nil
			}
			IndexWords(f.Name, &scratch, add)
			IndexWords(f.Value, &scratch, add)
		}
	}
	return words
}

// NeededWords returns words of which every line that the filter matches has one, or nil if it knows none. It prefers rare ones.
func (n *Node) NeededWords() []Word {
	words, _ := n.neededWords()
	return words
}

// neededWords also guesses how rare the commonest of them is.
func (n *Node) neededWords() (words []Word, rarity int) {
	switch n.Op {
	case And, OrInName:
		for _, child := range n.Children {
			if own, ownRarity := child.neededWords(); ownRarity > rarity {
				words, rarity = own, ownRarity
			}
		}
	case Or:
		for i, child := range n.Children {
			own, ownRarity := child.neededWords()
			if own == nil {
				return nil, 0
			}
			words = append(words, own...)
			if i == 0 || ownRarity < rarity {
				rarity = ownRarity
			}
		}
	case Not, InText, OfPattern:
	default:
		for _, t := range n.Terms {
			own := len(t.Word)
			if strings.ContainsAny(t.Word, "0123456789") {
				own *= 4
			}
			if t.Whole() && own > rarity {
				words, rarity = []Word{Word(xxh3.HashString(t.Word))}, own
			}
		}
	}
	return words, rarity
}
