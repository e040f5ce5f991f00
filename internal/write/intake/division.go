package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// division is what a plan makes of a piece. The IDs that it gives must never change, or a retry that crosses an upgrade would be stored twice.
type division struct {
	fates
	plan    plan
	request ingest.Request
	chunk   ingest.Request // as it came
	// name is a hash of each line's fate.
	name [sha256.Size]byte
	// left has the lines that an earlier plan leaves to the present settings.
	left []leftLines
}

// leftLines is the rising indexes of all the records that had one fate.
type leftLines struct {
	fate    fate
	indexes []int
}

// divide applies the present rules to a chunk, whose lines have some lots.
func (b *rulebook) divide(chunk ingest.Request, lots lots) division {
	return b.divideBy(b.present, chunk, lots)
}

// divideBy is divide with any rules, or nil for none.
func (b *rulebook) divideBy(program *rules.Program, chunk ingest.Request, lots lots) division {
	d := division{request: chunk, chunk: chunk, plan: plan{change: b.change, lines: len(chunk.Records), dataset: chunk.Dataset}}
	if program != nil {
		d.request = b.concealed(chunk)
		d.request = d.request.Only(nil)
		run, each := program.NewRun(normal.Origins), make([]fate, len(chunk.Records))
		var r line.Record // It escapes, so all lines share it.
		var present int
		run.Lot = func() uint64 { return lots()[present] }
		for i := range chunk.Records {
			r, present = chunk.Records[i], i
			outcome, dataset := run.ApplyToPart(&r, chunk.PartOf(i)), chunk.Dataset
			if outcome.Dropped {
				d.dropped.add(tallyOfRecord(&chunk, i))
				continue
			} else if outcome.Dataset != "" {
				dataset = line.DatasetNamed(outcome.Dataset)
			}
			each[i] = fateIn(dataset)
			d.keep(r, i, dataset, outcome.Dataset)
		}
		d.plan.setFates(each)
		d.salt(each)
	}
	if d.request.Digest != nil {
		d.plan.digest = d.request.Digest[:]
	}
	if d.request.StreamIsHash {
		d.plan.stream = d.request.Stream
	}
	return d
}

// replay divides a chunk as a plan says, with the present masks. It reports false if the plan does not fit the chunk.
// Lines whose dataset has been removed count as dropped if the chunk is keyed, and are otherwise left, as after a delete.
func (b *rulebook) replay(first plan, chunk ingest.Request, keyed bool) (_ division, fits bool) {
	each, fits := first.eachFate(len(chunk.Records))
	if !fits {
		return division{}, false
	}
	d, changed := division{plan: first, chunk: chunk, request: chunk.Only(nil)}, first.change != b.change
	if len(first.digest) > 0 {
		d.request.Digest = (*[sha256.Size]byte)(first.digest)
	}
	if chunk.StreamIsHash {
		d.request.Stream = first.stream
	}
	if changed { // Masks are no part of an ID, and searches and counts agree only if all copies of a batch have one text.
		d.request.KeepsText = b.change
	}
	run := b.masks.NewRun(normal.Origins)
	var r line.Record // It escapes, so all lines share it.
	for i, f := range each {
		name, exists := b.datasets[f]
		switch {
		case exists && !slices.Contains(first.left, f):
			r = chunk.Records[i]
			run.ApplyToPart(&r, chunk.PartOf(i))
			d.keep(r, i, f.dataset(), name)
		case f == dropped && changed, f != dropped && !keyed:
			d.leave(i, f)
		default:
			d.dropped.add(tallyOfRecord(&chunk, i))
		}
	}
	if len(first.fates) > 0 {
		d.salt(each)
	}
	return d, true
}

// keep adds the chunk's ith record, as the masks have left it, to a dataset's part.
func (d *division) keep(r line.Record, i int, dataset line.Dataset, name string) {
	if dataset != d.chunk.Dataset {
		d.route(name, tallyOfRecord(&d.chunk, i))
	}
	at := slices.IndexFunc(d.request.Parts, func(p ingest.Part) bool { return p.Dataset == dataset })
	if at < 0 {
		at, d.request.Parts = len(d.request.Parts), append(d.request.Parts, ingest.Part{Dataset: dataset})
	}
	part := &d.request.Parts[at]
	part.Records, part.Sizes = append(part.Records, r), append(part.Sizes, d.chunk.SizeOf(i))
}

func (d *division) leave(i int, f fate) {
	at := slices.IndexFunc(d.left, func(l leftLines) bool { return l.fate == f })
	if at < 0 {
		at, d.left = len(d.left), append(d.left, leftLines{fate: f})
		if f != dropped && !slices.Contains(d.plan.left, f) {
			d.plan.left = append(slices.Clip(d.plan.left), f)
		}
	}
	d.left[at].indexes = append(d.left[at].indexes, i)
}

// salt makes each part's IDs depend on every line's fate, so that two batches with other lines never share one.
func (d *division) salt(each []fate) {
	text := make([]byte, 0, len(each))
	for _, f := range each {
		text = binary.AppendUvarint(text, uint64(f))
	}
	d.name = sha256.Sum256(text)
	for i := range d.request.Parts {
		salt := sha256.Sum256(binary.AppendUvarint(d.name[:], uint64(d.request.Parts[i].Dataset)))
		d.request.Parts[i].Salt = [8]byte(salt[:])
	}
}
