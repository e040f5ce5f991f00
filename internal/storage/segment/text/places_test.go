package text

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// cursorOn returns a Cursor on a file that starts with some postings, under right checksums.
func cursorOn(t testing.TB, postings []byte, strings int) *Cursor {
	var file bytes.Buffer
	out := page.NewWriter(&file)
	out.Write(postings)
	if err := out.Close(make([]byte, 8)); err != nil {
		t.Fatal(err)
	}
	store := Store{Len: strings, Vocabulary: Vocabulary{Contexts: true, Places: true}}
	return new(store.Open(&page.File{Reader: bytes.NewReader(file.Bytes()), Pages: int64(file.Len() / page.Size)}))
}

func TestListsKeepTheirRuns(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var runs, got []placedRun
		var lists placeLists
		var l placeList
		end, steps, lengths, places := 1+r.Uint32N(1<<r.IntN(28)), uint32(1)<<r.IntN(20), uint32(1)<<r.IntN(runLengthBits+1), uint32(1)<<r.IntN(17)
		for range 1 + r.IntN(200) {
			end += r.Uint32N(steps)
			runs = append(runs, newPlacedRun(end-1-r.Uint32N(min(end, lengths)), end, r.Uint32N(places)))
			lists.add(&l, runs[len(runs)-1])
		}
		list, form := lists.appendList(nil, &l)
		var span run
		var full bool
		cursorOn(t, list, int(end)).eachPlaced(Postings{size: len(list), form: form}, func(s run, f bool) bool {
			span, full = s, f
			return true
		}, func(decoded *placedRuns) {
			var block []placedRun
			var again placedRuns
			for i := range decoded.count {
				block = append(block, newPlacedRun(decoded.firsts[i], decoded.lasts[i]+1, decoded.places[i]))
				again.set(i, decoded.firsts[i], decoded.lasts[i], decoded.places[i])
			}
			if again.long != decoded.long || !slices.Equal(again.strings[:decoded.count], decoded.strings[:decoded.count]) {
				t.Fatalf("%v has the wrong zones", block)
			}
			got = append(got, block...)
			var plain []run
			for _, r := range block {
				plain = append(plain, run{r.from(), r.to()})
			}
			slices.SortFunc(plain, func(a, b run) int { return int(a.from) - int(b.from) })
			if form == packedPlaces && (plain[0].from != span.from || full != bytes.Equal(appendRuns(nil, plain), appendRuns(nil, []run{span}))) {
				t.Fatalf("%v is said to span %v, and full is %t", block, span, full)
			}
		})
		if !slices.Equal(got, runs) {
			t.Fatalf("got %v, want %v", got, runs)
		}
	}
}

// FuzzDividedPostings gives the readers any bytes. They may fail, but only with an error.
func FuzzDividedPostings(f *testing.F) {
	values := testValues(rand.New(rand.NewPCG(1, 0)))
	sound := storeOf(f, true, values)
	sound.walk("", nil, func(_ string, p Postings) bool {
		if p.form == divided {
			f.Add(bytes.Clone(sound.postings.At(p.offset, p.size)))
		}
		return true
	})
	phrase := phraseOf(query.NewText("", "to to", true, true))
	f.Fuzz(func(t *testing.T, postings []byte) {
		c, w := cursorOn(t, postings, len(values)), foundWord{Postings{size: len(postings), form: divided}, "to", true}
		var sources []phraseSource
		for i := range phrase.words {
			sources = append(sources, phraseSource{source: source{term: &phrase.words[i].wantedTerm, postings: w.postings, exact: true}, word: &phrase.words[i]})
		}
		reader := termReader{Cursor: c, search: new(Search), term: sources[0].term, found: Candidates{Set: rowset.New(len(values))}}
		for _, read := range []func(){
			func() { c.addWordTo(rowset.New(len(values)), w) },
			func() { c.Runs(w.postings, func(_, _ int) {}) },
			func() { reader.addWord(w) },
			func() { c.followPhrase(phrase, sources, Wanted{Count: 1 << 30}, new(rowset.Arena)) },
		} {
			func() {
				defer page.Catch(new(error))
				read()
			}()
		}
	})
}
