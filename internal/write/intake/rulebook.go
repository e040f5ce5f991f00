package intake

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// rulebook is the rules of one version of the settings, ready to run. A nil program stands for no rules.
type rulebook struct {
	settings settings.Set
	revision settings.Revision
	secret   []byte
	present  *rules.Program
	earlier  []earlierProgram // newest first
	version  shardmap.ClusterVersion
	err      error
}

// earlierProgram is a change, with the rules that were in force until then.
type earlierProgram struct {
	settings.EarlierRules
	program *rules.Program
}

// rulebook fails if the gateway lacks the rules, or cannot run them.
func (s *Service) rulebook() (*rulebook, error) {
	layout := s.config.Map()
	if layout == nil {
		return nil, ingest.ErrUnavailable
	}
	book := s.book.Load()
	if book == nil || !book.settings.Equal(layout.Settings) || book.version != layout.ClusterVersion {
		book = newRulebook(layout.Settings)
		book.version = layout.ClusterVersion
		s.book.Store(book)
	}
	return book, book.err
}

func newRulebook(all settings.Set) *rulebook {
	history := all.RuleHistory()
	book := &rulebook{settings: all, revision: all.RulesRevision(), secret: []byte(history.Secret)}
	book.present, book.err = compileRules(all.Rules())
	program := book.present
	for _, earlier := range history.Earlier {
		if compiled, err := compileRules(earlier.Rules); err == nil && !earlier.SameRules {
			program = compiled
		}
		book.earlier = append(book.earlier, earlierProgram{earlier, program})
	}
	return book
}

func compileRules(list []rules.Rule) (*rules.Program, error) {
	if len(list) == 0 {
		return nil, nil
	}
	program, err := rules.Compile(list)
	if err != nil {
		return nil, fmt.Errorf("this gateway cannot run the cluster's rules (%w)", err)
	}
	return program, nil
}

// division is what one list of rules makes of a chunk.
type division struct {
	fates
	way
	request ingest.Request
	// chunk is as it came. taken and left have indexes of its records.
	chunk ingest.Request
	// taken has the records of each part.
	taken map[line.Dataset][]int
	// left has the records that were dropped.
	left []int
	// name is a hash of each line's fate. It is zero with no rules, since the IDs then have no secret either.
	name [sha256.Size]byte
	// earlier says that the list is no longer in force.
	earlier bool
	// begun says that this gateway has sent some of its batches.
	begun bool
	// hasOwnMark says that it is stored with the very mark that this sender would give it.
	hasOwnMark bool
}

func (d division) sameBatches(other division) bool {
	ours, theirs := d.chunk.Digest, other.chunk.Digest
	return d.name == other.name && d.crossed == other.crossed && d.chunk.Dataset == other.chunk.Dataset && d.chunk.Stream == other.chunk.Stream && (ours == nil || *ours == *theirs)
}

// sameText is for divisions that make the same batches.
func (d division) sameText(other division) bool {
	return slices.EqualFunc(d.request.AllParts(), other.request.AllParts(), func(a, b ingest.Part) bool {
		return slices.EqualFunc(a.Records, b.Records, func(a, b line.Record) bool { return a.Message == b.Message && slices.Equal(a.Fields, b.Fields) })
	})
}

func (b *rulebook) isRemoved(part ingest.Part) bool {
	_, exists := b.settings.NumberedDataset(part.Dataset)
	return !exists
}

// applier masks the ith record of a chunk, and returns its fate.
type applier func(run *rules.Run, r *line.Record, part line.Part, i int) rules.Fate

func applyRules(run *rules.Run, r *line.Record, part line.Part, _ int) rules.Fate {
	return run.ApplyToPart(r, part)
}

func (b *rulebook) divide(program *rules.Program, request ingest.Request, apply applier) division {
	if program == nil || len(request.Records) == 0 {
		return division{request: request, chunk: request}
	}
	d, run := division{request: b.concealed(request), chunk: request, taken: map[line.Dataset][]int{}}, program.NewRun()
	d.request = d.request.Only(nil)
	const droppedLine = 0
	var eachFate []byte
	var r line.Record // It escapes, so all lines share it.
	for i := range request.Records {
		r = request.Records[i]
		fate, dataset := apply(run, &r, request.PartOf(i), i), request.Dataset
		if fate.Dropped {
			d.dropped.add(tallyOfRecord(&request, i))
			d.left = append(d.left, i)
			eachFate = append(eachFate, droppedLine)
			continue
		}
		if fate.Dataset != "" {
			dataset = line.DatasetNamed(fate.Dataset)
		}
		eachFate = binary.AppendUvarint(eachFate, uint64(dataset)+1)
		if dataset != request.Dataset {
			d.route(fate.Dataset, tallyOfRecord(&request, i))
		}
		part := d.partFor(dataset)
		d.taken[dataset] = append(d.taken[dataset], i)
		part.Records, part.Sizes = append(part.Records, r), append(part.Sizes, request.SizeOf(i))
	}
	d.name = sha256.Sum256(eachFate)
	for i := range d.request.Parts {
		salt := sha256.Sum256(binary.AppendUvarint(d.name[:], uint64(d.request.Parts[i].Dataset)))
		d.request.Parts[i].Salt = [8]byte(salt[:])
	}
	return d
}

func (d *division) partFor(dataset line.Dataset) *ingest.Part {
	i := slices.IndexFunc(d.request.Parts, func(p ingest.Part) bool { return p.Dataset == dataset })
	if i < 0 {
		i, d.request.Parts = len(d.request.Parts), append(d.request.Parts, ingest.Part{Dataset: dataset})
	}
	return &d.request.Parts[i]
}

// remainder returns the lines of a piece that d dropped, with IDs of their own.
func (d division) remainder(p piece) piece {
	name := sha256.Sum256(d.name[:])
	p.attempt = new(*p.attempt)
	if p.attempt.ID != (line.BatchID{}) {
		subtle.XORBytes(p.attempt.ID[:], p.attempt.ID[:], name[:])
	}
	return p.then(func(chunk ingest.Request) ingest.Request {
		chunk = chunk.Only(d.left)
		if chunk.Digest != nil {
			chunk.Digest = chunkDigest(*chunk.Digest, 0, name[:])
		}
		return chunk
	})
}

// concealed puts the secret into whatever would carry a hash of the raw request into its lines' IDs.
// Else a reader who can rebuild the rest of a request could test guesses at what was masked, dropped or sent elsewhere.
func (b *rulebook) concealed(request ingest.Request) ingest.Request {
	keyed := func(data []byte) []byte {
		mac := hmac.New(sha256.New, b.secret)
		mac.Write(data)
		return mac.Sum(nil)
	}
	if request.StreamIsHash {
		request.Stream = string(keyed([]byte(request.Stream)))
	}
	if request.Digest != nil {
		request.Digest = dated(earliestOf(request.Records), (*[32]byte)(keyed(request.Digest[:])))
	}
	return request
}

// masked returns an earlier list's division, with the present masks too.
func (b *rulebook) masked(d division) division {
	d.earlier = true
	if b.present == nil {
		return d
	}
	run := rules.Masks(d.program, b.present).NewRun()
	d.request.Records = slices.Clone(d.request.Records)
	for _, part := range d.request.AllParts() {
		for i := range part.Records {
			from := i
			if d.program != nil {
				from = d.taken[part.Dataset][i]
			}
			part.Records[i] = d.chunk.Records[from]
			run.ApplyToPart(&part.Records[i], d.chunk.PartOf(from))
		}
	}
	return d
}

// revived returns an earlier division, ready to be saved again. It counts as dropped only the lines
// that went to a dataset which has been removed since. Those are as gone as deleted ones.
func (b *rulebook) revived(d division) division {
	d = b.masked(d)
	d.dropped = tally{}
	if _, exists := b.settings.NumberedDataset(d.request.Dataset); !exists && d.program == nil {
		d.dropped, d.request = tallyOf(&d.chunk), d.request.Only(nil)
	}
	d.request.Parts = slices.DeleteFunc(d.request.Parts, func(part ingest.Part) bool {
		name, exists := b.settings.NumberedDataset(part.Dataset)
		if !exists {
			delete(d.routed, name)
			for _, i := range d.taken[part.Dataset] {
				d.dropped.add(tallyOfRecord(&d.chunk, i))
			}
		}
		return !exists
	})
	return d
}
