package agg

import "github.com/shardlight/shardlight/internal/base/scan"

// chunked is a list that grows without being copied, so no append takes long.
type chunked[T any] struct {
	chunks [][]T
	length int
}

const chunkItems = 512

func (l *chunked[T]) at(i int) *T { return &l.chunks[uint(i)/chunkItems][uint(i)%chunkItems] }

func (l *chunked[T]) append(item T) {
	last := l.length / chunkItems
	if last == len(l.chunks) {
		l.chunks = append(l.chunks, make([]T, 0, min(l.length, chunkItems))) // The first chunk starts small.
	}
	l.chunks[last] = append(l.chunks[last], item)
	l.length++
}

func (l *chunked[T]) truncate(length int) {
	chunks := (length + chunkItems - 1) / chunkItems
	clear(l.chunks[chunks:])
	l.chunks, l.length = l.chunks[:chunks], length
	if rest := length % chunkItems; rest > 0 {
		clear(l.chunks[chunks-1][rest:])
		l.chunks[chunks-1] = l.chunks[chunks-1][:rest]
	}
}

// stateList has one kind of State for each of a Table's cells.
type stateList interface {
	// add appends a state with no values.
	add() State
	state(cell int) State
	move(from, to int)
	fetch(cells []int32)
	truncate(length int)
}

type statePointer[T any] interface {
	*T
	State
}

// listOf is a stateList whose states lie side by side. Each starts as a copy of blank.
type listOf[T any, P statePointer[T]] struct {
	chunked[T]
	blank, fetched T
}

func newList[T any, P statePointer[T]]() stateList { return new(listOf[T, P]) }

func (l *listOf[T, P]) add() State {
	l.append(l.blank)
	return l.state(l.length - 1)
}

func (l *listOf[T, P]) state(cell int) State { return P(l.at(cell)) }
func (l *listOf[T, P]) move(from, to int)    { *l.at(to) = *l.at(from) }

func (l *listOf[T, P]) fetch(cells []int32) {
	for _, cell := range cells {
		l.fetched = *l.at(int(cell))
	}
	if histograms, ok := any(l).(*listOf[histogram, *histogram]); ok {
		for _, cell := range cells {
			histograms.at(int(cell)).counts.fetch()
		}
	}
}

// keyStore has keys end to end in blocks, which never change once written.
type keyStore struct {
	blocks [][]byte
	bytes  int
	// open is the block that takes the next key. A large key has one of its own, so that little room is wasted.
	open int
	// long has the last long key with each hash, so that a group's steps share one copy.
	long map[uint32]keyRef
}

type keyRef struct{ block, start, end uint32 }

const keyBlockBytes, shortKeyBytes = 64 << 10, 96

func (s *keyStore) at(ref keyRef) string { return scan.String(s.blocks[ref.block][ref.start:ref.end]) }

func (s *keyStore) add(key string, hash uint32) keyRef {
	if len(key) <= shortKeyBytes {
		return s.append(key)
	}
	ref, known := s.long[hash]
	if !known || s.at(ref) != key {
		if s.long == nil {
			s.long = map[uint32]keyRef{}
		}
		ref = s.append(key)
		s.long[hash] = ref
	}
	return ref
}

func (s *keyStore) append(key string) keyRef {
	block := s.open
	if len(s.blocks) == 0 || len(s.blocks[block])+len(key) > cap(s.blocks[block]) {
		size := len(key)
		block = len(s.blocks)
		if len(key) <= keyBlockBytes/8 {
			s.open, size = block, max(len(key), min(s.bytes, keyBlockBytes))
		}
		s.blocks = append(s.blocks, make([]byte, 0, size))
	}
	start := len(s.blocks[block])
	s.blocks[block] = append(s.blocks[block], key...)
	s.bytes += len(key)
	return keyRef{uint32(block), uint32(start), uint32(start + len(key))}
}
