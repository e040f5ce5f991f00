package text

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file is for version 3. It proves a phrase that no one context holds, by a chain of contexts that overlap:
//
//	phrase               AppleWebKit/537.36 (KHTML, like Gecko) Chrome
//	first word's context AppleWebKit/537.36 (KHTML, lik
//	a later word's                          KHTML, like Gecko) Chrome/32
//
// A string with the first context has KHTML at that place. Every occurrence of a word is in one of its lists.
// So if the string is in no list of KHTML that could stand there but for the second, it has the whole phrase.

// chain is a folded ASCII phrase of whole words.
type chain struct {
	text string
	// links has the first word, and then the others that a gap follows, from the longest to the shortest.
	links []run
}

// maxChainBytes bounds the work on a long pasted line, and maxChainLookups the words that are tried.
const maxChainBytes, maxChainLookups = 256, 16

// chainOf returns a leaf's chain, or nil if it has none.
func chainOf(leaf *query.Node) *chain {
	if leaf == nil || leaf.Op != query.Text || leaf.Kind != query.Untyped {
		return nil
	}
	text := leaf.Folded
	if text == "" || len(text) > maxChainBytes || !query.IsASCII(text) {
		return nil
	}
	var links []run
	for start, at := 0, 0; at < len(text); at++ {
		if isLetterOrDigit(text[at]) {
			continue
		}
		if start < at {
			links = append(links, run{uint32(start), uint32(at)})
		}
		start = at + 1
	}
	if len(links) < 2 || links[0].from > maxBeforeBytes {
		return nil
	}
	slices.SortStableFunc(links[1:], func(a, b run) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	return &chain{text, links}
}

// end is the size of the phrase, with one more for the edge after it.
func (ch *chain) end() int { return len(ch.text) + 1 }

// reach returns how far into the phrase a context of one of its words agrees, and whether it then differs.
func (ch *chain) reach(word run, c context) (reach int, differs bool) {
	if c == nil || c.isFolded() {
		return 0, false
	}
	if c.before() > len(c.text()) {
		page.Fail(codec.Unreadable("a word's contexts"))
	}
	reach = int(word.from)
	if word == ch.links[0] && c.before() < reach {
		return 0, false
	}
	if shared := min(c.before(), reach); !agree(c.text()[c.before()-shared:], ch.text[reach-shared:reach]) {
		return 0, true
	}
	endsInGap := !isLetterOrDigit(ch.text[len(ch.text)-1])
	for rest := c.text()[c.before():]; len(rest) > 0; rest, reach = rest[1:], reach+1 {
		if reach == len(ch.text) && (endsInGap || !isLetterOrDigit(rest[0])) {
			return ch.end(), false
		}
		if reach == len(ch.text) || !agree(rest[:1], ch.text[reach:]) {
			return reach, true
		}
	}
	if reach == len(ch.text) && (endsInGap || c.tail() == thenEnd || c.tail() == thenGap) {
		return ch.end(), false
	}
	return reach, false
}

// reachingList is the postings of one context, and its reach.
type reachingList struct {
	Postings
	reach int
}

// listsAt appends the lists of a word that could stand at its place in the phrase, of which so much is proved.
// It also returns the farthest reach beyond that which a good share of their postings have, or else 0.
func (c *Cursor) listsAt(lists []reachingList, ch *chain, word run, proved int) (_ []reachingList, far int) {
	postings, exact := c.Word(ch.text[word.from:word.to])
	if !exact || postings.form != divided {
		return lists, 0
	}
	var bytes [maxChainBytes + 2]int
	c.eachList(foundWord{postings: postings}, "", func(around context, list Postings) {
		reach, differs := ch.reach(word, around)
		if !differs || reach >= proved {
			lists = append(lists, reachingList{list, reach})
		}
		if !differs && reach > proved {
			bytes[reach] += list.size
		}
	})
	// Bytes are a poor measure of strings, since long runs take few. So a small share will do.
	const share = 8
	most := slices.Max(bytes[:])
	for far = ch.end(); far > 0 && share*bytes[far] <= most; {
		far--
	}
	return lists, far
}

// addChained adds to sure some strings that have the phrase, and reports whether it has. It gives up once it has spent the budget.
func (c *Cursor) addChained(sure rowset.Set, ch *chain, budget cost, sets *rowset.Arena) bool {
	defer sets.Release(sets.Mark())
	// having is strings that have the first proved bytes of the phrase, but for those in doubtful.
	having, doubtful, proved := sets.New(c.store.Len), sets.New(c.store.Len), 0
	var lists []reachingList
	untried := slices.Clone(ch.links)
	for lookups := 0; proved < ch.end(); lookups++ {
		next := slices.IndexFunc(untried, func(word run) bool { return word == ch.links[0] || int(word.to) < proved })
		if next < 0 || lookups == maxChainLookups {
			return false
		}
		var reach int
		lists, reach = c.listsAt(lists[:0], ch, untried[next], proved)
		untried = slices.Delete(untried, next, next+1)
		budget -= costOfRead + cost(len(lists))*costOfContext
		if reach == 0 {
			continue
		}
		into := doubtful
		if proved == 0 {
			into, lists = having, slices.DeleteFunc(lists, func(l reachingList) bool { return l.reach < reach })
		} else {
			lists = slices.DeleteFunc(lists, func(l reachingList) bool { return l.reach >= reach })
		}
		for _, l := range lists {
			budget -= cost(l.size) * costOfPostingByte
		}
		if budget < 0 {
			return false
		}
		for _, l := range lists {
			c.eachRun(l.Postings, into, nil)
		}
		proved = reach
	}
	having.AndNot(doubtful)
	sure.Or(having)
	return true
}
