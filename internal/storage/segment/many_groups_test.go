package segment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// A search passes over groups by a summary of their slots, and by the index of grams. Here one word may stand in
// a pattern, or in a slot of numbers, of IDs or of other words, in hundreds of groups of every size.
func TestGroupsArePassedOverOnlyIfTheyCannotMatch(t *testing.T) {
	t.Parallel()
	const hex = "0123456789abcdef"
	r := querytest.NewRandom(8)
	var records []line.Record
	var words, reused []string
	noted := func(word string) string {
		words = append(words, word)
		return word
	}
	again := func(size int) string { // an earlier word, whatever its kind
		for range 50 {
			if word := words[r.IntN(len(words))]; len(word) == size {
				reused = append(reused, word)
				return word
			}
		}
		return r.Letters("0123456789", size)
	}
	slots := []func() string{
		func() string { return noted(r.Letters(hex, 32)) },
		func() string { return noted(r.Letters(hex, 32)) + " " + noted(strings.ToUpper(r.Letters(hex, 64))) },
		func() string {
			return noted(r.Letters(hex, 8)) + "-" + r.Letters(hex, 4) + "-" + noted(r.Letters(hex, 12))
		},
		func() string { return noted("1" + r.Letters("0123456789", 7)) },
		func() string { return fmt.Sprint(r.IntN(30), " ", r.IntN(3000)) },
		func() string { return []string{again(8), again(32), noted("k8s" + r.Letters("ghij", 4))}[r.IntN(3)] },
		func() string { return again(8) },
	}
	for group := range 260 {
		name, first, second := noted(r.Letters("ghij", 9)), slots[group%len(slots)], slots[r.IntN(len(slots))]
		odd := []string{" é", " 配送", " \x1b[1m"}[r.IntN(3)]
		for range 24 + r.IntN(1<<r.IntN(12)) {
			message := name + " id: " + first() + " for " + second()
			if r.IntN(100) == 0 {
				message = []string{message + odd, `["` + message + `"]`}[r.IntN(2)]
			}
			records = append(records, line.Record{Message: message, Fields: []line.Field{{Name: "part", Value: fmt.Sprint(r.IntN(4))}}})
		}
	}
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	sources := map[string]Source{"plain": segmentOf(t, table), "indexed": openBytes(t, fileWithGrams(t, table))}
	for _, s := range sources {
		UseCache(s.(Segment), NewCache(64<<20))
	}
	sources["indexed, with no cache"] = openBytes(t, fileWithGrams(t, table))
	// The cache lists the slots of IDs once some searches have come back to those.
	for asked := 0; asked < 120; {
		if word := []string{words[r.IntN(len(words))], reused[r.IntN(len(reused))]}[r.IntN(2)]; len(word) == 32 || len(word) == 8 {
			checkCountIn(t, sources, records, []string{word, `"for ` + word + `"`, "part:2 " + word}[asked%3])
			asked++
		}
	}
	sources["memory"] = table
	for range race.Trials(150) {
		word := words[r.IntN(len(words))]
		size := min(len(word), 3+r.IntN(6))
		piece, fields := word[r.IntN(len(word)-size+1):][:size], strings.Fields(records[r.IntN(len(records))].Message)
		forms := []string{
			word, word, `"id: ` + word + `"`, fmt.Sprintf("%q", strings.Join(fields[2:4], " ")), fmt.Sprint(r.IntN(3000)),
			"*" + piece + "*", "*" + piece + "*", word[:size] + "*", "*" + word[len(word)-size:], "*" + piece + "*g*",
			fmt.Sprintf(`/id: %d\d\D/`, r.IntN(10)), fmt.Sprintf(`/%s-\d\D/`, r.Letters("abcdef", 2)), "/" + piece + `\d/`, `/^` + word[:2] + `/`,
		}
		checkCountIn(t, sources, records, []string{"", "", "part:1 "}[r.IntN(3)]+forms[r.IntN(len(forms))])
	}
}
