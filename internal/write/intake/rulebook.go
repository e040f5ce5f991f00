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
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// rulebook is the rules of one version of the settings, ready to run. A nil program stands for no rules.
type rulebook struct {
	sum      uint64          // of the settings
	removed  map[string]bool // the datasets that only earlier lists can name
	revision settings.Revision
	secret   []byte
	present  *rules.Program
	earlier  []earlierProgram // newest first
	err      error
}

type earlierProgram struct {
	program *rules.Program
	until   int64
}

// rulebook fails if the gateway lacks the rules, or cannot run them.
func (s *Service) rulebook() (*rulebook, error) {
	layout := s.config.Map()
	if layout == nil {
		return nil, ingest.ErrUnavailable
	}
	book := s.book.Load()
	if book == nil || book.sum != layout.Settings.Sum() {
		book = newRulebook(layout.Settings)
		s.book.Store(book)
	}
	return book, book.err
}

func newRulebook(all settings.Set) *rulebook {
	history := all.RuleHistory()
	book := &rulebook{sum: all.Sum(), removed: map[string]bool{}, revision: all.RulesRevision(), secret: []byte(history.Secret)}
	book.present, book.err = compileRules(all.Rules())
	for _, earlier := range history.Earlier {
		for _, rule := range earlier.Rules {
			if _, exists := settings.Datasets.Get(all, rule.Dataset); !exists && rule.Dataset != "" {
				book.removed[rule.Dataset] = true
			}
		}
		if program, err := compileRules(earlier.Rules); err == nil {
			book.earlier = append(book.earlier, earlierProgram{program, earlier.Until})
		}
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

// fates counts the lines that the rules took from their sender's dataset.
type fates struct {
	dropped int
	routed  map[string]int // by the name of the dataset that got them
}

func (f *fates) route(dataset string, lines int) {
	if f.routed == nil {
		f.routed = map[string]int{}
	}
	f.routed[dataset] += lines
}

func (f *fates) add(other fates) {
	f.dropped += other.dropped
	for dataset, lines := range other.routed {
		f.route(dataset, lines)
	}
}

// division is what one list of rules makes of a chunk.
type division struct {
	fates
	request ingest.Request
	// left has the lines that are in no part, as they came, by the removed dataset that they went to. Under "" are those that were dropped.
	left map[string]ingest.Part
	// name is a hash of each line's fate. It is zero with no rules, since the IDs then have no secret either.
	name [sha256.Size]byte
	// earlier says that the list is no longer in force.
	earlier bool
}

func (d division) sameBatches(other division) bool { return d.name == other.name }

func (b *rulebook) divide(program *rules.Program, request ingest.Request) division {
	if program == nil || len(request.Records) == 0 {
		return division{request: request}
	}
	d, run := division{request: b.concealed(request), left: map[string]ingest.Part{}}, program.NewRun()
	d.request.Records, d.request.Sizes = nil, nil
	const droppedLine = 0
	var eachFate []byte
	for i, r := range request.Records {
		fate, dataset := run.Apply(&r), request.Dataset
		if fate.Dropped {
			d.dropped++
			d.leave("", &request, i)
			eachFate = append(eachFate, droppedLine)
			continue
		}
		if fate.Dataset != "" {
			dataset = line.DatasetNamed(fate.Dataset)
		}
		eachFate = binary.AppendUvarint(eachFate, uint64(dataset)+1)
		if b.removed[fate.Dataset] {
			d.leave(fate.Dataset, &request, i)
			continue
		} else if dataset != request.Dataset {
			d.route(fate.Dataset, 1)
		}
		part := d.partFor(dataset)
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

func (d *division) leave(dataset string, chunk *ingest.Request, i int) {
	part := d.left[dataset]
	d.left[dataset] = ingest.Part{Records: append(part.Records, chunk.Records[i]), Sizes: append(part.Sizes, chunk.SizeOf(i))}
}

// remainder returns one entry of d.left, as a chunk with IDs of its own.
func (d division) remainder(chunk ingest.Request, dataset string) ingest.Request {
	chunk.Records, chunk.Sizes = d.left[dataset].Records, d.left[dataset].Sizes
	name := sha256.Sum256(append(d.name[:], dataset...))
	if chunk.Digest != nil {
		chunk.Digest = chunkDigest(*chunk.Digest, 0, name[:])
	} else {
		chunk.Attempt = new(*chunk.Attempt)
		subtle.XORBytes(chunk.Attempt.ID[:], chunk.Attempt.ID[:], name[:])
	}
	return chunk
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
		request.Digest = datedBy(request.Records, (*[32]byte)(keyed(request.Digest[:])))
	}
	return request
}

// masked returns an earlier list's division, with the present masks too.
func (b *rulebook) masked(d division) division {
	d.earlier = true
	if b.present == nil {
		return d
	}
	run := b.present.NewRun()
	d.request.Records = slices.Clone(d.request.Records)
	for _, part := range d.request.AllParts() {
		for i := range part.Records {
			run.Mask(&part.Records[i])
		}
	}
	return d
}
