// Package intaketest stands in for both ends of ingest, for tests and
// benchmarks: senders of every protocol, and a cluster that is only memory.
package intaketest

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// Store is an intake.Writer that gives lines the IDs that a cluster would, and
// like a cluster keeps each batch once.
type Store struct {
	mu       sync.Mutex
	batches  map[line.BatchID]*line.Batch
	requests uint64
	admitted int
	fault    func() (stored bool, err error)
}

// SetFault makes each Write ask fault what to do. Nil restores success.
func (s *Store) SetFault(fault func() (stored bool, err error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

// Admit always has room.
func (s *Store) Admit(_ context.Context, _ fair.Flow, bytes int) (func(), error) {
	add := func(n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.admitted += n
	}
	add(bytes)
	return func() { add(-bytes) }, nil
}

// Admitted returns the bytes that have been admitted and not released.
func (s *Store) Admitted() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.admitted
}

func (s *Store) Write(_ context.Context, request ingest.Request) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fault != nil {
		var stored bool
		stored, err = s.fault()
		if !stored {
			return err
		}
	}
	if s.batches == nil {
		s.batches = map[line.BatchID]*line.Batch{}
	}
	s.requests++
	var fresh line.BatchID
	binary.BigEndian.PutUint64(fresh[8:], s.requests<<16)
	rand.Read(fresh[16:])
	if request.Attempt != nil {
		request.Attempt.ID = cmp.Or(request.Attempt.ID, fresh)
		fresh = request.Attempt.ID
	}
	for batch := range ingest.Batches(request, fresh) {
		if s.batches[batch.ID] == nil {
			s.batches[batch.ID] = batch
		}
	}
	return err
}

// Records returns everything stored, in the order of a search, with fields sorted by name.
func (s *Store) Records() []line.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lines []line.Line
	for id, batch := range s.batches {
		records, err := segment.DecodeBatch(batch.Payload)
		if err != nil {
			panic(err)
		}
		for i, record := range records {
			lines = append(lines, line.Line{ID: line.ID{Batch: id, Index: uint32(i)}, Record: record})
		}
	}
	slices.SortFunc(lines, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
	records := make([]line.Record, len(lines))
	for i := range lines {
		records[i] = Clone(lines[i].Record)
	}
	return records
}

// Messages returns the messages of Records.
func (s *Store) Messages() (messages []string) {
	for _, record := range s.Records() {
		messages = append(messages, record.Message)
	}
	return messages
}

// Clone copies a record out of its buffers, and sorts its fields by name.
func Clone(r line.Record) line.Record {
	clone := line.Record{Time: r.Time, Message: strings.Clone(r.Message)}
	for _, f := range r.Fields {
		clone.Fields = append(clone.Fields, line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)})
	}
	slices.SortFunc(clone.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
	return clone
}
