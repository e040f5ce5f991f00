package template

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Two variants are often opposites, such as opened and closed, so it takes fewVariants to make
// a pattern. It takes manyVariants if the pattern would be mostly markers, and one is never all markers.
const fewVariants, manyVariants = 3, 12

// isEnough reports whether so many variants make a pattern that has so many words and AnyWords.
func isEnough(variants, words, anyWords int) bool {
	return variants >= fewVariants && words >= max(2, anyWords) || variants >= manyVariants && words > 0
}

// variantsIn returns how many variants a token counts as.
func variantsIn(token string) int {
	switch token {
	case AnyWord:
		return fewVariants
	case Variable:
		return fewVariants - 1
	}
	return 1
}

// foldVariants folds the drafts that differ in a few words, and returns those that are left.
func foldVariants(drafts []*draft, stop Stop) (left []*draft) {
	for _, alike := range divide(drafts, (*draft).outline) {
		const rounds = 3
		for i := 0; i < rounds && !stop(len(alike)*len(alike[0].tokens)) && foldOneWord(alike); i++ {
			alike = merge(alike)
		}
		foldAlike(alike, stop)
		left = append(left, merge(alike)...)
	}
	return left
}

// outline is the draft without the tokens that variants may differ by. They may not differ by a word
// that says what happened, up to the first of failure, nor by one among the first that looks like a verb.
func (d *draft) outline() string {
	const verbWithin = 3
	failed, words := false, 0
	outline := make([]byte, 0, len(d.text))
	for _, token := range d.tokens {
		isVerb := words < verbWithin && (strings.HasSuffix(token, "ed") || strings.HasSuffix(token, "ing"))
		if isWord(token) {
			words++
		}
		isOutcome := !failed && saysWhatHappened(token)
		failed = failed || isOutcome && tellsOfFailure(token)
		if fitsAnyWord(token) && !isVerb && !isOutcome {
			token = "\xff" // which no template has
		}
		outline = append(outline, token...)
	}
	return string(outline)
}

// varyingIn returns the places at which drafts of one outline differ.
func varyingIn(drafts []*draft) (places []int) {
	for at, token := range drafts[0].tokens {
		if slices.ContainsFunc(drafts, func(d *draft) bool { return d.tokens[at] != token }) {
			places = append(places, at)
		}
	}
	return places
}

// foldOneWord gives each draft of one outline an AnyWord where the most others differ from it in that token alone. It reports whether any got one.
func foldOneWord(drafts []*draft) (changed bool) {
	places := varyingIn(drafts)
	// A draft's hash is the sum of those of its tokens, so that it is cheap to leave one out.
	hashOf := func(d *draft, at int) uint64 { return xxh3.HashStringSeed(d.tokens[at], uint64(at)) }
	sums, best, most := make([]uint64, len(drafts)), make([]int, len(drafts)), make([]int, len(drafts))
	for i, d := range drafts {
		for _, at := range places {
			sums[i] += hashOf(d, at)
		}
	}
	variants := map[uint64]int{}
	for _, at := range places {
		clear(variants)
		for i, d := range drafts {
			variants[sums[i]-hashOf(d, at)] += variantsIn(d.tokens[at])
		}
		for i, d := range drafts {
			if n := variants[sums[i]-hashOf(d, at)]; n >= most[i] && d.tokens[at] != AnyWord {
				best[i], most[i] = at, n
			}
		}
	}
	for i, d := range drafts {
		if most[i] >= fewVariants && isEnough(most[i], countWords(d.tokens)-countWords(d.tokens[best[i]:][:1]), strings.Count(d.text, AnyWord)+1) {
			d.replace(best[i], AnyWord)
			changed = true
		}
	}
	return changed
}

// foldAlike folds drafts of one outline that differ in several words at once, such as a name and its town. If they have too little
// in common, it divides them by the token that varies least, which is the likeliest to be the statement's own.
func foldAlike(drafts []*draft, stop Stop) {
	if len(drafts) < fewVariants || stop(len(drafts)*len(drafts[0].tokens)) {
		return
	}
	varying, words := varyingIn(drafts), countWords(drafts[0].tokens)
	least, fewest, seen := 0, len(drafts)+1, map[string]bool{}
	for _, at := range varying {
		words -= countWords(drafts[0].tokens[at:][:1])
		clear(seen)
		for i := 0; i < len(drafts) && len(seen) < fewest; i++ {
			seen[drafts[i].tokens[at]] = true
		}
		if len(seen) < fewest {
			least, fewest = at, len(seen)
		}
	}
	if len(varying) == 0 {
		return
	}
	if fewest < fewVariants || !isEnough(fewest, words-len(varying)/2, len(varying)) {
		for _, part := range divide(drafts, func(d *draft) string { return d.tokens[least] }) {
			foldAlike(part, stop)
		}
		return
	}
	for _, d := range drafts {
		for _, at := range varying {
			d.replace(at, AnyWord)
		}
	}
}

// divide returns the drafts of each key, in their order.
func divide(drafts []*draft, key func(*draft) string) [][]*draft {
	parts := map[string][]*draft{}
	for _, d := range drafts {
		k := key(d)
		parts[k] = append(parts[k], d)
	}
	return slices.Collect(maps.Values(parts))
}
