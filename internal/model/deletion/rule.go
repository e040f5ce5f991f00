package deletion

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Scope is the lines that a delete may take: those with From <= time < To, in a batch with arrival < Before.
// Without that last bound, a corrected import would be acknowledged and then erased.
type Scope struct{ Before, From, To int64 }

const scopeBytes = 3 * timeBytes

// Overlaps reports whether some time with first <= time <= last is in the scope.
func (s Scope) Overlaps(first, last int64) bool {
	return s.From <= last && first < s.To && s.From < s.To
}

// Covers reports whether a batch may have lines in the scope. A live batch fails the first comparison.
func (s Scope) Covers(b *line.Batch) bool {
	return b.Arrival < s.Before && s.Overlaps(b.MinTime, b.MaxTime)
}

func (s Scope) header() []byte {
	data := []byte(magic + "\x02")
	for _, time := range []int64{s.Before, s.From, s.To} {
		data = binary.LittleEndian.AppendUint64(data, uint64(time))
	}
	return data
}

// Rule takes the lines in its scope that match its filter, wherever and whenever they turn up.
type Rule struct {
	Scope
	Filter
	// Datasets, unless it is empty, are the only ones that it takes lines from.
	Datasets []line.Dataset
	// Search is the Filter's Plan. Unlock sets it.
	Search *query.Plan
	// ReadsElements says that its stages surely read names that lead into arrays. Only rules of earlier releases lack it.
	ReadsElements bool
	// Note, which needs cluster version 7, is for New. It may be nil.
	Note *Note
}

// Reaches reports whether the rule may take lines of a batch.
func (r *Rule) Reaches(b *line.Batch) bool {
	return r.Covers(b) && (len(r.Datasets) == 0 || slices.Contains(r.Datasets, b.Dataset))
}

// Takes reports whether the rule takes a line of a batch that it Reaches.
func (r *Rule) Takes(record *line.Record) bool {
	return r.From <= record.Time && record.Time < r.To && r.Matches(record)
}

// Matches is Takes for a line that is known to be in the scope.
func (r *Rule) Matches(record *line.Record) bool {
	return r.Search.Match(record) && (r.ReadsElements || len(r.Search.Stages) == 0 || r.Search.MatchWithoutElements(record))
}

// These are the versions of the query language in which rules are written. A stored rule must take no more lines in any
// later release. So a change that fails TestAStoredRuleKeepsItsMeaning must add one, and have Unlock translate older rules.
const (
	// Some releases wrote firstLanguage with stages that read into arrays, and some without. It takes only what both readings take.
	firstLanguage    = 1
	elementsLanguage = 2
	// sentLevelsLanguage has json and logfmt stages that make level_original. It needs cluster version 6.
	sentLevelsLanguage = 3
	// valuesLanguage has no query, but the hashes of a field's values. It needs cluster version 7.
	valuesLanguage = 4
)

func (r *Rule) language() byte {
	switch {
	case r.Values() > 0:
		return valuesLanguage
	case r.Query.KeepsSentLevels():
		return sentLevelsLanguage
	case r.ReadsElements:
		return elementsLanguage
	}
	return firstLanguage
}

// paddedBytes is what a query's length is rounded up to, since it would give away a password's.
const paddedBytes = 256

// Key is an AES-256 key.
type Key = [32]byte

// Keys are a member's keys for the queries of deletes. The first encrypts, and any may decrypt.
// A member without credentials has none, and uses publicKey.
type Keys []Key

// publicKey is no secret. It only keeps a query from lying in files as plain text.
var publicKey = sha256.Sum256([]byte("Shardlight's key for deletes without credentials"))

// ErrNoKey reports a query that none of the keys decrypts.
var ErrNoKey = errors.New("the query of a delete is encrypted with a key that is not in member/delete.key")

func (k Keys) all() Keys { return append(k[:len(k):len(k)], publicKey) }

func cipherOf(key Key) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])              // It fails only for a key of the wrong size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for another cipher.
	return aead
}

func (r *Rule) text() string {
	if r.Values() > 0 {
		return r.valuesText()
	}
	text := r.Query.Lines().String()
	if _, err := syntax.ParseRule(text); err != nil { // Spelled out, a long query may pass a limit.
		return r.Query.Source
	}
	return text
}

// head returns what a record has before its batches.
func head(scope Scope, encrypted []byte, note *Note) []byte {
	data := note.appendTo(appendSized(scope.header(), encrypted))
	if note != nil {
		data[len(magic)] = 3
	}
	return data
}

// NewPart returns the record of some lines of a delete that has too many for one.
func NewPart(before int64, note Note, lines []line.Key) (*Record, error) {
	note.Part = true
	return Decode(appendLines(head(Scope{Before: before}, nil, &note), lines))
}

// New returns the record of a delete that keeps its query. lines are those that it has found, as for Encode.
func New(rule Rule, lines []line.Key, keys Keys) (*Record, error) {
	text := rule.text()
	plain := append(binary.LittleEndian.AppendUint32([]byte{rule.language()}, uint32(len(text))), text...)
	for _, d := range rule.Datasets {
		plain = binary.LittleEndian.AppendUint32(append(plain, datasetFollows), uint32(d))
	}
	plain = append(plain, make([]byte, -len(plain)&(paddedBytes-1))...)
	r, err := Decode(appendLines(head(rule.Scope, keys.Seal(plain, rule.header()), rule.Note), lines))
	if err != nil {
		return nil, err
	}
	return r.Unlock(keys)
}

// decodeRule reads what version 2 has before its batches, and returns the rest.
func (r *Record) decodeRule(data []byte) (rest []byte, ok bool) {
	if len(data) < scopeBytes {
		return nil, false
	}
	for i, time := range []*int64{&r.scope.Before, &r.scope.From, &r.scope.To} {
		*time = int64(binary.LittleEndian.Uint64(data[i*timeBytes:]))
	}
	r.encrypted, rest, ok = cutSized(data[scopeBytes:])
	return rest, ok
}

// HasQuery reports whether the record keeps its query, or is a volume in which one does.
func (r *Record) HasQuery() bool {
	return len(r.encrypted) > 0 || r.volume != nil && r.volume.hasQueries
}

// ForgotQuery reports whether the record's delete covers only the lines that it found, or it is a volume with such a one.
func (r *Record) ForgotQuery() bool {
	if r.volume != nil {
		return r.volume.forgot
	}
	return r.size > 0 && !r.HasQuery() && !r.IsOfTombstones() && (r.note == nil || !r.note.Part)
}

// Scope returns the scope of the record's rule, which needs no key. A record of version 1 has an empty one, and a volume one that spans those within it.
func (r *Record) Scope() Scope { return r.scope }

// Rule returns nil unless the record has a query, and came from Unlock.
func (r *Record) Rule() *Rule { return r.rule }

// Locked reports whether the record has a query that has yet to be decrypted. Only its list of lines then applies.
func (r *Record) Locked() bool {
	return r.HasQuery() && r.rule == nil && (r.volume == nil || r.volume.keys == nil)
}

// Unlock returns the record with its Rule.
func (r *Record) Unlock(keys Keys) (*Record, error) {
	if !r.Locked() {
		return r, nil
	}
	if r.volume != nil { // Its queries are parsed only when they are needed.
		err := r.Each(0, func(m Member) (err error) {
			if m.HasQuery() {
				_, err = m.decrypt(keys)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		return r.withKeys(keys), nil
	}
	plain, err := r.decrypt(keys)
	if err != nil {
		return nil, err
	}
	q, rest, err := parseStored(plain)
	if err != nil {
		return nil, err
	}
	unlocked := *r
	unlocked.rule = &Rule{r.scope, Filter{q}, storedDatasets(rest), Filter{q}.Plan(), plain[0] >= elementsLanguage, r.note}
	return &unlocked, nil
}

// queryStart is after a plaintext's language and length.
const queryStart = 5

// decrypt returns a plaintext whose language and length are in order.
func (r *Record) decrypt(keys Keys) ([]byte, error) {
	plain, err := keys.Open(r.encrypted, r.scope.header())
	if err != nil {
		return nil, err
	}
	if len(plain) < queryStart || plain[0] < firstLanguage || plain[0] > valuesLanguage || int64(binary.LittleEndian.Uint32(plain[1:])) > int64(len(plain)-queryStart) {
		return nil, ErrDamaged
	}
	return plain, nil
}

// datasetFollows comes before each of a rule's datasets, which lie between its query and the padding.
const datasetFollows, storedDatasetBytes = 1, 5

func storedDatasets(rest []byte) (datasets []line.Dataset) {
	for ; len(rest) >= storedDatasetBytes && rest[0] == datasetFollows; rest = rest[storedDatasetBytes:] {
		datasets = append(datasets, line.Dataset(binary.LittleEndian.Uint32(rest[1:])))
	}
	return datasets
}

func parseStored(plain []byte) (_ *syntax.Query, rest []byte, _ error) {
	end := queryStart + int(binary.LittleEndian.Uint32(plain[1:]))
	if plain[0] == valuesLanguage {
		q, err := parseValues(plain[queryStart:end])
		return q, plain[end:], err
	}
	q, err := syntax.ParseRule(string(plain[queryStart:end]))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: its query does not parse", ErrDamaged) // err may quote the secret.
	}
	if plain[0] >= sentLevelsLanguage {
		q.KeepSentLevels()
	}
	return q, plain[end:], nil
}

// WithoutQuery returns a record of the same lines and scope, which has forgotten its query, and so has another ID.
func (r *Record) WithoutQuery() (*Record, error) {
	if !r.HasQuery() {
		return r, nil
	}
	if r.volume != nil {
		return r.volumeWithoutQueries()
	}
	var batches []byte
	if len(r.offsets) > 0 {
		batches = r.data[r.offsets[0]:]
	}
	return Decode(append(head(r.scope, nil, r.note), batches...))
}
