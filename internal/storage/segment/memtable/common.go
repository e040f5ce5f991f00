package memtable

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// commonWords lists the entries that have each of a column's first few thousand words, IDs and long numbers aside.
// A common word is in nearly every lane, so no filter of lanes helps with it, but it is sure to come early.
type commonWords struct {
	// places is a hash table, with open addressing, of indexes in words plus one.
	places []uint16
	words  []commonWord
	// lanes counts the items of all the lists. Once they are too many, nothing is known.
	lanes int
}

// commonWord has the lanes in which a word occurs, in ascending order. The last is apart, since it still changes.
type commonWord struct {
	text    string
	last    wordLane
	earlier []wordLane
}

// wordLane has a bit for each entry of a lane that has the word.
type wordLane struct {
	lane    int
	entries uint64
}

const (
	maxCommonWords, commonPlaces = 6 << 10, 16 << 10
	// maxCommonLanes bounds the lists to 4 MiB, or up to twice that with their room to grow.
	maxCommonLanes = 256 << 10
	// A word with a digit may be common only up to maxNumberBytes, and any other up to maxWordBytes.
	maxNumberBytes, maxWordBytes = 3, 24
)

func mayBeCommon(word string) bool {
	return len(word) <= maxNumberBytes || len(word) <= maxWordBytes && !pattern.ClassOf(word).HasDigit()
}

// find returns the word's place, which is 0 if the word is not there.
func (c *commonWords) find(word string, hash uint64) *uint16 {
	at := hash >> 16 % commonPlaces
	for c.places[at] != 0 && c.words[c.places[at]-1].text != word {
		at = (at + 1) % commonPlaces
	}
	return &c.places[at]
}

// add notes that an entry has a word that may be common. The entries must come in ascending order.
func (c *commonWords) add(word string, hash uint64, entry int) {
	if c.lanes > maxCommonLanes {
		return
	}
	if c.places == nil {
		c.places = make([]uint16, commonPlaces)
	}
	lane, place := entry/packed.LaneValues, c.find(word, hash)
	if *place == 0 {
		if len(c.words) == maxCommonWords {
			return
		}
		c.words = append(c.words, commonWord{text: strings.Clone(word), last: wordLane{lane: lane}})
		*place = uint16(len(c.words))
	}
	w := &c.words[*place-1]
	if w.last.lane != lane {
		w.earlier, w.last = append(w.earlier, w.last), wordLane{lane: lane}
		c.lanes++
	}
	w.last.entries |= 1 << (entry % packed.LaneValues)
	if c.lanes > maxCommonLanes {
		c.places, c.words = nil, nil
	}
}

// keepHaving removes from wanted the entries that lack a word, if it knows them. It reports whether it does.
func (c *commonWords) keepHaving(word string, wanted rowset.Set) bool {
	if c.places == nil || !mayBeCommon(word) {
		return false
	}
	place := *c.find(word, xxh3.HashString(word))
	if place == 0 {
		return false
	}
	w, next := &c.words[place-1], 0
	keep := func(l wordLane) {
		if l.lane < len(wanted) {
			clear(wanted[next:l.lane])
			wanted[l.lane] &= l.entries
			next = l.lane + 1
		}
	}
	for _, l := range w.earlier {
		keep(l)
	}
	keep(w.last)
	clear(wanted[next:])
	return true
}
