package intake

import "github.com/shardlight/shardlight/internal/write/ingest"

// tally counts some records. Replies, metrics and quotas all go by it.
type tally struct {
	// lines are the sender's: a long one counts once, by its first part.
	lines int
	// weight is in proportion to the bytes of the request that the records took.
	weight int
}

// framingBytes is about what a line's time and punctuation take in a request.
const framingBytes = 48

func (t *tally) add(other tally) { t.lines, t.weight = t.lines+other.lines, t.weight+other.weight }

func tallyOfRecord(chunk *ingest.Request, i int) tally {
	t := tally{weight: chunk.SizeOf(i) + framingBytes}
	if chunk.PartOf(i).Index == 0 {
		t.lines = 1
	}
	return t
}

func tallyOf(chunk *ingest.Request) (t tally) {
	for i := range chunk.Records {
		t.add(tallyOfRecord(chunk, i))
	}
	return t
}

// fates counts a request's lines, and those that the rules took from their sender's dataset.
type fates struct {
	all, dropped tally
	routed       map[string]tally // by the name of the dataset that got them
}

func (f *fates) route(dataset string, t tally) {
	if f.routed == nil {
		f.routed = map[string]tally{}
	}
	t.add(f.routed[dataset])
	f.routed[dataset] = t
}

func (f *fates) add(other fates) {
	f.dropped.add(other.dropped)
	for dataset, t := range other.routed {
		f.route(dataset, t)
	}
}
