package gen

import (
	"strings"
	"sync"
)

const vocabularyOctaves = 16

const commonWords = `the to for of in not is with from and failed request on a was by user no at be has could error
	invalid connection found response unable cannot value new starting received after while retry cache timeout file
	client server message data key state update task job queue record missing config session created completed skipping
	processing sending closed expected got already will this that been are but exceeded limit version token account event
	handler lookup result batch worker lock table index query status check sync address shipment customer delivery parcel
	invoice route driver depot please package arrived damaged late again never called door left wrong refund ticket note
	unknown empty ignoring loading stopped waiting resolved refused denied expired pending attempt fallback default using`

// vocabulary is English words, then 65,000 invented ones, most common first.
var vocabulary = sync.OnceValue(func() []string {
	onsets := strings.Fields("r t s c d m l p n b f g v h w st pr tr ch sh k br cl j qu gr pl sp z")
	vowels := strings.Fields("e a i o u ea ou ai y")
	endings := strings.Fields("s n r t ed ing er l d tion ment ble ly nt st ck x")
	words := strings.Fields(commonWords)
	r := newRandom(0, 2, 0)
	for len(words) < 1<<vocabularyOctaves {
		word := ""
		for range 2 + r.below(2) {
			word += pick(&r, onsets) + pick(&r, vowels)
		}
		words = append(words, word+pick(&r, endings))
	}
	return words
})

// word draws by Zipf's law, flattened so that the most common word is about 2% of all.
func word(r *random) string {
	const flattened = 2
	low := 1 << (flattened + r.below(vocabularyOctaves-flattened))
	return vocabulary()[low-1<<flattened+int(r.next())&(low-1)]
}

// words writes n words with a separator between them.
func (w *writer) words(r *random, n int, separator string) {
	for i := range n {
		if i > 0 {
			w.put(separator)
		}
		w.put(word(r))
	}
}

// camelCase writes n words as a class's name.
func (w *writer) camelCase(r *random, n int) {
	for range n {
		start := len(w.text)
		w.put(word(r))
		w.text[start] -= 'a' - 'A'
	}
}
