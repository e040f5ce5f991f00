package serve

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// maxTallyBytes bounds the tallies that a node's sessions keep. One of 4,000 hosts is charged
// about 200 KB, for some milliseconds. A tally that finds no room is counted again if it is needed.
const maxTallyBytes = 64 << 20

// maxSessionTallies is more than an overview has fields. It bounds a search that asks ever new questions.
const maxSessionTallies = 32

// tallyQuestion is a hash of all that decides which lines a request counts.
type tallyQuestion xxh3.Uint128

// wording is memory for questionOf.
type wording struct {
	count msg.Count
	bytes []byte
}

var wordings = sync.Pool{New: func() any { return new(wording) }}

func questionOf(m *msg.Count) tallyQuestion {
	w := wordings.Get().(*wording)
	defer wordings.Put(w)
	lines := &w.count
	*lines = *m
	// Of a request's counts, only the first has the lists and the question about dated batches.
	lines.Dictionary, lines.Known, lines.Volunteer = msg.Dictionary{}, m.Known.Named(), false
	lines.Ask, lines.By, lines.Bytes, lines.Only, lines.Holds = msg.Ask{}, "", 0, nil, nil
	w.bytes = pb.Append(w.bytes[:0], lines)
	*lines = msg.Count{}
	return tallyQuestion(xxh3.Hash128(w.bytes))
}

// keptTally is a finished tally of a session's snapshot.
type keptTally struct {
	*segment.ValueTally
	question tallyQuestion
	bytes    int64
}

// keepTally takes over a tally.
func (s *session) keepTally(question tallyQuestion, tally *segment.ValueTally) {
	if len(s.tallies) == maxSessionTallies {
		tally.Release()
		return
	}
	if tally.Failed { // That is all that a later part needs to know.
		s.tallies = append(s.tallies, keptTally{&segment.ValueTally{Field: tally.Field, Failed: true}, question, 0})
		tally.Release()
		return
	}
	// The node may drop the numbering meanwhile, which the tally then keeps alive.
	kept := keptTally{tally, question, int64(8*cap(tally.Lines) + tally.Numbering.Bytes())}
	if s.server.tallyBytes.Add(kept.bytes) > maxTallyBytes {
		s.server.tallyBytes.Add(-kept.bytes)
		tally.Release()
		return
	}
	s.tallies = append(s.tallies, kept)
}

func (s *session) findTally(question tallyQuestion, field string) int {
	return slices.IndexFunc(s.tallies, func(t keptTally) bool { return t.question == question && t.Field == field })
}

func (s *session) hasTally(question tallyQuestion, field string) bool {
	return s.findTally(question, field) >= 0
}

// takeTally hands over a kept tally, or returns nil.
func (s *session) takeTally(question tallyQuestion, field string) *segment.ValueTally {
	at := s.findTally(question, field)
	if at < 0 {
		return nil
	}
	kept := s.tallies[at]
	s.tallies = slices.Delete(s.tallies, at, at+1)
	s.server.tallyBytes.Add(-kept.bytes)
	return kept.ValueTally
}

func (s *session) releaseTallies() {
	for len(s.tallies) > 0 {
		s.takeTally(s.tallies[0].question, s.tallies[0].Field).Release()
	}
}
