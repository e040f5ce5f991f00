package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A record names no cluster, but each incarnation has 32 random bits. So two replicas that have ever been peers
// have one in common, and two clusters have none. A folder with no label stays closed until its fellows have had their say.
// No replica is proven before it has heard them all, so that costs no complete answer.

// Lineage returns what the node's folders remember.
func (f Folders) Lineage() *msg.Lineage {
	lineage := &msg.Lineage{ListsWhole: true}
	names, _ := f.FS.List(f.Root) // a node with no folders remembers nothing
	for _, name := range names {
		if _, err := strconv.ParseUint(name, 10, 32); err != nil {
			continue
		}
		r, ok := f.readRecord(filepath.Join(f.Root, name))
		lineage.Incarnations = append(lineage.Incarnations, r.lineage()...)
		if ok && !r.lost {
			lineage.Whole = append(lineage.Whole, r.config.ID)
			if _, err := readLabel(f.FS, filepath.Join(f.Root, name)); err == nil {
				lineage.Labelled = append(lineage.Labelled, r.config.ID)
			}
		}
	}
	return lineage
}

// UnvouchedError says that a folder with no label must wait for one of the shard's sources.
type UnvouchedError struct {
	Awaited shardmap.NodeID
	// Lost and Denied are as in shardmap.Report.
	Lost, Denied bool
	why          string
}

func (e *UnvouchedError) Error() string { return "its folder is from release 0.1.0, and " + e.why }

var errDisowned = errors.New("the shard's other replicas have never met it, so it is another cluster's")

// Admit must succeed before a shard's folder is claimed. It sets aside one that the fellows disown, and
// returns an *UnvouchedError while they may yet.
func (f Folders) Admit(m *shardmap.Map, self shardmap.NodeID, shard line.ShardID) error {
	s, name := sorter{Folders: f, layout: m, self: self}, fmt.Sprint(shard)
	dir := filepath.Join(f.Root, name)
	if _, err := readLabel(f.FS, dir); !errors.Is(err, fs.ErrNotExist) {
		return nil // Claim judges a label.
	}
	r, ok := f.readRecord(dir)
	if !ok || r.config.ID != shard {
		return nil
	}
	err := s.askFellows(&r)
	if !errors.Is(err, errDisowned) {
		return err
	}
	s.names, err = f.FS.List(f.Root)
	if err == nil {
		_, err = s.setAside(name, errDisowned.Error())
	}
	return err
}

// askFellows returns errDisowned, an *UnvouchedError, or nil if the record may pass for this cluster's.
func (s *sorter) askFellows(r *record) error {
	mine, shard := r.lineage(), s.layout.Shards[r.config.ID]
	if s.PeerLineage == nil || len(mine) == 0 {
		return nil
	} else if slices.Contains(shard.GivenUp, s.self) {
		return s.askGivenUp(r, shard)
	}
	var silent, denier shardmap.NodeID
	var denials [][]uint64
	for _, peer := range shard.Sources() {
		if peer == s.self || slices.Contains(shard.Recruits, peer) {
			continue
		}
		switch theirs := s.PeerLineage(peer); {
		case theirs == nil:
			silent = peer
		case related(mine, theirs.Incarnations):
			return nil
		case theirs.IsWhole(shard.ID): // One that has lost its disk has forgotten everybody.
			denier, denials = peer, append(denials, theirs.Incarnations)
		}
	}
	switch {
	case len(denials) >= 2 && related(denials[0], denials[1]):
		return errDisowned
	case silent != 0:
		return &UnvouchedError{Awaited: silent, Lost: r.lost, why: fmt.Sprintf("waits for %s to say whether it is this cluster's", s.layout.Name(silent))}
	case denier == 0:
		return nil
	case !slices.Contains(shard.Sources(), s.self):
		return errDisowned
	case r.lost:
		return nil // It may have met nobody since it was emptied.
	}
	return s.deniedBy(denier)
}

// askGivenUp is askFellows for a node that was given up. After a loss, any folder with a label may be a stranger to the
// last copy, and a silent node may never return. So only another given-up folder with no label can deny this one.
func (s *sorter) askGivenUp(r *record, shard shardmap.Shard) error {
	var denier shardmap.NodeID
	for _, peer := range shard.GivenUp {
		if peer == s.self {
			continue
		}
		switch theirs := s.PeerLineage(peer); {
		case theirs == nil:
		case related(r.lineage(), theirs.Incarnations):
			return nil
		case theirs.IsWhole(shard.ID) && !slices.Contains(theirs.Labelled, shard.ID):
			denier = peer
		}
	}
	if denier == 0 || r.lost {
		return nil
	}
	return s.deniedBy(denier)
}

func (s *sorter) deniedBy(denier shardmap.NodeID) error {
	return &UnvouchedError{Awaited: denier, Denied: true, why: fmt.Sprintf("has never met the one on %s. One of the two is another cluster's: "+
		"stop its node, move the folder away, and restart both nodes", s.layout.Name(denier))}
}

func related(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(incarnation uint64) bool { return slices.Contains(b, incarnation) })
}
