package alerting

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	syncInterval, syncTimeout = time.Second, 3 * time.Second
	// hurriedInterval follows an exchange that left something over.
	hurriedInterval = 50 * time.Millisecond
)

func (s *Service) keepInSync(ctx context.Context) {
	for ctx.Err() == nil {
		if s.exchange(ctx) {
			sleep.For(ctx, hurriedInterval)
		} else {
			awaitTurn(ctx, syncInterval, s.shareSoon)
		}
	}
}

// awaitTurn waits for an interval, or only for tickInterval if it is asked to hurry.
func awaitTurn(ctx context.Context, interval time.Duration, hurry <-chan struct{}) {
	sleep.For(ctx, tickInterval)
	select {
	case <-time.After(interval - tickInterval):
	case <-hurry:
	case <-ctx.Done():
	}
}

// exchange gives the controller the states that have changed here, and takes the others. It reports whether more are waiting.
func (s *Service) exchange(ctx context.Context) (more bool) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	offer, edits, more := s.offer()
	reply, err := s.config.Control(ctx, &msg.Admin{Operation: msg.ExchangeAlertsOperation, Request: encode(offer)})
	var update alert.Update
	if err != nil || ctx.Err() != nil || reply.Status != http.StatusOK || json.Unmarshal(reply.Body, &update) != nil {
		return false
	}
	s.update(func() {
		s.cursor, s.synced, s.strain = update.Cursor, time.Now(), update.Strain
		for i, r := range offer.Records {
			_, accepted := slices.BinarySearch(update.Accepted, r.Key)
			if e := s.entries[r.Key]; accepted && e != nil {
				e.board, e.base, e.generation, e.shared = s.cursor.Board, r.Version, r.Generation, edits[i]
			}
		}
		for _, r := range update.Records {
			s.take(r)
		}
		if !update.More {
			for _, e := range s.entries {
				s.settleSuspects(e)
			}
		}
		// A new gateway runs no rule before it has all the states.
		if len(update.Gateways) > 0 && (!update.More || s.gateways != nil) {
			s.setGateways(update.Gateways)
		}
	})
	return more || update.More || len(update.Accepted) < len(offer.Records)
}

// offer also returns how many edits each record has had, and whether any did not fit.
func (s *Service) offer() (offer alert.Offer, edits []int, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	offer = alert.Offer{Gateway: s.id(), Cursor: s.cursor, Strain: s.config.Strain()}
	size := 0
	for key, e := range s.entries {
		if e.edits == e.shared && (e.board == s.cursor.Board || e.generation == 0) {
			continue
		}
		if size >= alert.ExchangeBytes {
			return offer, edits, true
		}
		state := encode(e.state)
		size += len(state)
		r := alert.Record{Key: key, State: state, Version: xxh3.Hash(state), Base: e.base, Generation: e.generation + 1}
		if e.edits == e.shared {
			r.Version, r.Generation, r.Restored = e.base, e.generation, true
		}
		offer.Records = append(offer.Records, r)
		edits = append(edits, e.edits)
	}
	return offer, edits, false
}

// take replaces the gateway's copy of a state with the board's, or merges them if both have changed.
func (s *Service) take(r alert.Record) {
	var state alert.State
	if json.Unmarshal(r.State, &state) != nil || state.Rule.Every <= 0 {
		s.config.Log.Warn("the state of an alert rule cannot be read", "rule", r.Key)
		return
	}
	e := s.entries[r.Key]
	switch {
	case e == nil:
		e = s.addEntry(r.Key)
	case e.base == r.Version:
		e.board = s.cursor.Board
		return
	case r.Restored && r.Generation < e.generation && !e.state.Lacks(&state):
		return
	case e.edits != e.shared && !state.Position().After(e.state.Position()), state.Lacks(&e.state):
		state = alert.Merge(e.state, state)
		e.edited()
	}
	if state.Error == "" && state.Evaluated.After(e.state.Evaluated) {
		e.soundAt = time.Time{} // Another gateway has run it well.
	}
	e.state, e.changedAt = state, time.Now()
	e.board, e.base, e.generation = s.cursor.Board, r.Version, r.Generation
}

func (s *Service) setGateways(gateways []string) {
	if slices.Equal(gateways, s.gateways) {
		return
	}
	s.gateways = gateways
	for key, e := range s.entries {
		e.rank = s.rankFor(key)
	}
}

func encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // Callers give plain data.
	}
	return data
}
