package deletion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A volume is a Record that holds a run of earlier records whole, and stands for them in the map, in backups and in the archive.
// So it deletes exactly what they did. Only its summary stays in memory, which tells whether a batch can concern it at all.
//
//	| "SLDL" | 4 | at (8) | length (uvarint) | record | at (8) | length (uvarint) | record | ...

const (
	volumeMagic = magic + "\x04"
	// maxDepth bounds volumes within volumes.
	maxDepth = 32
	// keepOpen is how long a volume's records stay in memory after their last use.
	keepOpen = time.Minute
)

// ErrUnavailable reports a volume whose bytes could not be had when they were needed.
var ErrUnavailable = errors.New("the record of earlier deletes cannot be read")

// Member is one entry of the map that a volume has taken in. A delete that never had a record has the zero one.
type Member struct {
	At int64
	*Record
}

type volume struct {
	// parts are the members' IDs.
	parts []ID
	// marks has, in ascending order, a hash of each listed batch's ID, and of each record's at any depth.
	marks []uint32
	// first and last bound the listed times that are before the deletes. The few others are the Record's times.
	first, last int64
	// hasQueries says that some record within has a query, and forgot that some record has forgotten one.
	hasQueries, forgot bool
	// keys are set by Unlock.
	keys *Keys
	load func() ([]byte, error)
	open *openVolume
}

type openVolume struct {
	mu      sync.Mutex
	members []Member
	closing *time.Timer
	rules   atomic.Pointer[ruleIndex]
}

func markOf(id []byte) uint32 { return uint32(xxh3.Hash(id)) }

func (v *volume) mayHave(id []byte) bool {
	_, found := slices.BinarySearch(v.marks, markOf(id))
	return found
}

// NewVolume returns the volume of some members.
func NewVolume(members []Member) (*Record, error) {
	data := []byte(volumeMagic)
	for _, m := range members {
		record, err := m.Load()
		if err != nil {
			return nil, err
		}
		data = binary.LittleEndian.AppendUint64(data, uint64(m.At))
		data = append(binary.AppendUvarint(data, uint64(len(record))), record...)
	}
	return Decode(data)
}

func decodeMembers(data []byte, depth int) (members []Member, err error) {
	for rest := data[len(volumeMagic):]; len(rest) > 0; {
		if len(rest) < timeBytes || depth == maxDepth {
			return nil, ErrDamaged
		}
		m := Member{int64(binary.LittleEndian.Uint64(rest)), new(Record)}
		record, after, ok := cutSized(rest[timeBytes:])
		if !ok {
			return nil, ErrDamaged
		}
		if len(record) > 0 {
			m.Record, err = decode(record, depth+1)
			if err != nil {
				return nil, err
			}
		}
		members, rest = append(members, m), after
	}
	return members, nil
}

// summarize makes r, which has its bytes, a volume.
func (r *Record) summarize(depth int) error {
	data := r.data
	members, err := decodeMembers(data, depth)
	if err != nil || len(members) == 0 {
		return ErrDamaged
	}
	v := &volume{first: math.MaxInt64, last: math.MinInt64, load: func() ([]byte, error) { return data, nil }, open: new(openVolume)}
	r.volume, r.scope = v, Scope{From: math.MaxInt64, To: math.MinInt64}
	for _, m := range members {
		r.count, r.lines = r.count+m.Count(), r.lines+m.lines
		v.parts, v.marks = append(v.parts, m.id), append(v.marks, markOf(m.id[:]))
		v.hasQueries, v.forgot = v.hasQueries || m.HasQuery(), v.forgot || m.ForgotQuery()
		if s := m.scope; s.From < s.To {
			r.scope = Scope{max(r.scope.Before, s.Before), min(r.scope.From, s.From), max(r.scope.To, s.To)}
		}
		for _, offset := range m.offsets {
			v.marks = append(v.marks, markOf(m.data[offset:][:idBytes]))
		}
		if inner := m.volume; inner != nil {
			v.marks, v.first, v.last = append(v.marks, inner.marks...), min(v.first, inner.first), max(v.last, inner.last)
		}
		for _, at := range m.times {
			if at <= m.At {
				v.first, v.last = min(v.first, at), max(v.last, at)
			} else {
				r.times = append(r.times, at)
			}
		}
	}
	slices.Sort(r.times)
	slices.Sort(v.marks)
	v.marks = slices.Clone(slices.Compact(v.marks))
	return nil
}

// IsVolume reports whether the record holds others.
func (r *Record) IsVolume() bool { return r.volume != nil }

// Count returns how many of the map's deletes the record stands for.
func (r *Record) Count() int { return max(r.count, 1) }

// Parts returns the IDs of a volume's own members, and nil for any other record.
func (r *Record) Parts() []ID {
	if r.volume == nil {
		return nil
	}
	return r.volume.parts
}

// Shelved returns a volume that keeps only its summary, and calls load for its bytes. Any other record stays as it is.
func (r *Record) Shelved(load func() (*Record, error)) *Record {
	if r.volume == nil {
		return r
	}
	shelved, v := *r, *r.volume
	v.open, v.load = new(openVolume), func() ([]byte, error) {
		whole, err := load()
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // Wrapped, a disk's error would pass for a segment's damage.
		}
		return whole.data, nil
	}
	shelved.data, shelved.volume = nil, &v
	return &shelved
}

// Load is Bytes for a record that may be Shelved.
func (r *Record) Load() ([]byte, error) {
	if r.volume == nil {
		return r.data, nil
	}
	return r.volume.load()
}

// Members returns a volume's own, which are unlocked if it is.
func (r *Record) Members() ([]Member, error) {
	v, open := r.volume, r.volume.open
	open.mu.Lock()
	defer open.mu.Unlock()
	if open.members != nil {
		open.closing.Reset(keepOpen)
		return open.members, nil
	}
	members, err := v.read()
	for i := 0; i < len(members) && v.keys != nil && err == nil; i++ {
		if m := &members[i]; m.volume != nil {
			m.Record = m.withKeys(*v.keys) // Unlock has tried them.
		} else {
			m.Record, err = m.Unlock(*v.keys)
		}
	}
	if err != nil {
		return nil, err
	}
	open.members, open.closing = members, time.AfterFunc(keepOpen, func() {
		open.mu.Lock()
		defer open.mu.Unlock()
		open.members = nil
		open.rules.Store(nil)
	})
	return members, nil
}

// read returns the members, locked, and keeps nothing.
func (v *volume) read() ([]Member, error) {
	data, err := v.load()
	if err != nil {
		return nil, err
	}
	return decodeMembers(data, 0)
}

func (r *Record) withKeys(keys Keys) *Record {
	unlocked, v := *r, *r.volume
	v.keys, v.open, unlocked.volume = &keys, new(openVolume), &v
	return &unlocked
}

// Each visits the records within a volume that are no volumes, in order and locked. It keeps none of them in memory.
// Any other record is visited itself, with the time that is given.
func (r *Record) Each(at int64, visit func(Member) error) error {
	if r.volume == nil {
		return visit(Member{at, r})
	}
	members, err := r.volume.read()
	for i := 0; i < len(members) && err == nil; i++ {
		err = members[i].Each(members[i].At, visit)
	}
	return err
}

func (r *Record) volumeWithoutQueries() (*Record, error) {
	members, err := r.volume.read()
	for i := 0; i < len(members) && err == nil; i++ {
		members[i].Record, err = members[i].WithoutQuery()
	}
	if err != nil {
		return nil, err
	}
	return NewVolume(members)
}

// MayErase reports, from what is in memory, whether the record could take a line of a batch.
func (r *Record) MayErase(b *line.Batch) bool {
	if r.volume != nil {
		return !r.applied && (r.volume.hasQueries && r.scope.Covers(b) || r.mayList(b))
	}
	return r.rule != nil && r.rule.Reaches(b) || r.mayList(b)
}

func (r *Record) mayList(b *line.Batch) bool {
	return r.Touches(b.MinTime, b.MaxTime) && r.MayList(b.ID)
}

// MayList reports whether the record lists a batch. For a volume it is seldom true in vain.
func (r *Record) MayList(batch line.BatchID) bool {
	if r.volume != nil {
		return r.volume.mayHave(batch[:])
	}
	_, found := r.find(batch)
	return found
}

// Open returns those of the set's records that pass a test, with the members that pass it in the place of each such volume.
// So the test must pass any volume that has a member which is wanted.
func (s Set) Open(wanted func(*Record) bool) (open Set, err error) {
	for i := 0; i < len(s) && err == nil; i++ {
		open, err = s[i].appendWanted(open, wanted)
	}
	return open, err
}

func (r *Record) appendWanted(open Set, wanted func(*Record) bool) (Set, error) {
	switch {
	case !wanted(r):
		return open, nil
	case r.volume == nil:
		return append(open, r), nil
	}
	members, err := r.Members()
	for i := 0; i < len(members) && err == nil; i++ {
		open, err = members[i].appendWanted(open, wanted)
	}
	return open, err
}

// MayHold reports whether the record is a volume that has another within it. It is seldom true in vain.
func (r *Record) MayHold(id ID) bool { return r.volume != nil && r.volume.mayHave(id[:]) }

// Find returns the record that has an ID, from within a volume if need be, or nil.
func (s Set) Find(id ID) (*Record, error) {
	if i := slices.IndexFunc(s, func(r *Record) bool { return r.id == id }); i >= 0 {
		return s[i], nil
	}
	for _, r := range s {
		if !r.MayHold(id) {
			continue
		}
		members, err := r.Members()
		if err != nil {
			return nil, err
		}
		within := make(Set, len(members))
		for i, m := range members {
			within[i] = m.Record
		}
		if found, err := within.Find(id); found != nil || err != nil {
			return found, err
		}
	}
	return nil, nil
}
