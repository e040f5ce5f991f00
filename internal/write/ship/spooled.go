package ship

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// spooled is how far a spool's text has been read. It is saved with the lines, as a cursor is.
type spooled struct {
	// Offset counts the bytes that unpack gives. Unless Packed is set, they are the spool's own.
	Offset int64 `json:"offset"`
	Packed bool  `json:"packed,omitempty"`
	// Marked says that a byte-order mark has overruled the user's encoding.
	Marked bool `json:"marked,omitempty"`
	// Restart, which only earlier releases set, is at or before Offset. Without one, packed text is read again from its start.
	Restart *restart `json:"restart,omitempty"`
	// Ended says that all of the text has been read.
	Ended bool `json:"ended,omitempty"`
	parse.Carry
}

// note records progress in a spool, for the next commit.
func (b *batch) note(s *spool, progress spooled) {
	if b.state.Spools == nil {
		b.state.Spools = map[string]spooled{}
	}
	if !slices.Contains(b.spools, s) {
		b.spools = append(b.spools, s)
	}
	b.state.Spools[s.name()], b.dirty = progress, true
}

// releaseSpools deletes what a commit has put into the outbox. The state forgets
// a spool only once that is gone for good, or it would be read again from its start.
func (b *batch) releaseSpools() {
	b.spools = slices.DeleteFunc(b.spools, func(s *spool) bool {
		progress := b.state.Spools[s.name()]
		if progress.Ended && os.RemoveAll(s.dir) == nil && vfs.OS.SyncDir(b.dir) == nil {
			delete(b.state.Spools, s.name())
			return true
		}
		if progress.Packed {
			s.releasePacked(progress.Offset)
		} else {
			s.trim(progress.Offset)
		}
		return false
	})
}

// sortSpools returns what earlier runs have left: the last spool of each of some pipes, which may end inside a line, and the rest.
func (b *batch) sortSpools(pipes map[identity]bool) (resumed map[identity]*spool, rest []*spool, _ error) {
	found, err := findSpools(b.dir, b.state.Spools)
	if err != nil {
		return nil, nil, err
	}
	maps.DeleteFunc(b.state.Spools, func(name string, _ spooled) bool {
		return !slices.ContainsFunc(found, func(s *spool) bool { return s.name() == name })
	})
	resumed = map[identity]*spool{}
	for i, s := range found {
		id := s.origin.identity
		last := !slices.ContainsFunc(found[i+1:], func(later *spool) bool { return later.origin.identity == id })
		_, own := pipes[id]
		s.awaited = last && !own
		if last && !s.start.Ended && s.isFrom(pipes) {
			resumed[id] = s
		} else {
			rest = append(rest, s)
		}
	}
	return resumed, rest, nil
}

// drainSpools moves to the outbox what killed runs had taken from their pipes, but for those that are to be resumed.
func (b *batch) drainSpools(pipes map[identity]bool) error {
	resumed, rest, err := b.sortSpools(pipes)
	for _, s := range slices.AppendSeq(slices.Clone(rest), maps.Values(resumed)) {
		if !s.start.Ended && s.wasDropped() {
			b.report.loss("an earlier run ended inside a packed stream from %s that was too large to keep, so the part that it was unpacking may be lost", s.origin.Name)
		} else if !s.start.Ended && s.origin.Boot != bootID() {
			b.report.notice("the machine has restarted since an earlier run read %s: if it lost power, the last lines in that pipe may be lost", s.origin.Name)
		}
	}
	own := b.to
	defer func() { b.to = own }()
	for _, s := range rest {
		b.to = *cmp.Or(s.origin.To, &own)
		if s.start.Ended {
			b.note(s, s.start)
		} else if err := b.drain(s); err != nil {
			return fmt.Errorf("reading %s: %w", s.dir, err)
		}
		if err := b.commit(); err != nil {
			return err
		}
	}
	return err
}

// drain reads a spool with the settings of the run that made it. If its pipe may go on, an unfinished line stays for the run that gets the rest.
func (b *batch) drain(s *spool) error {
	config, err := s.origin.Settings.config()
	if err != nil {
		return err
	}
	own := b.parser
	b.parser = config.parser()
	defer func() { b.parser = own }()
	p := newPipe(string(s.origin.Name), config, b.dir, nil)
	mayGoOn, isPacked := s.awaited && s.mayGoOn(), s.isPacked()
	p.start(func() error {
		st, err := p.pump(nil, s)
		switch {
		case isStorageError(err), mayGoOn && !isPacked:
		case mayGoOn:
			p.send(chunk{stream: st, ending: interrupted})
		default:
			p.send(chunk{stream: st, ending: broken})
		}
		return err
	})
	defer p.abandon()
	for next := range p.chunks {
		if err := p.accept(b, next); err != nil {
			return err
		}
	}
	if err := p.deliver(b, parse.Quiet); err != nil {
		return err
	}
	if p.err != nil && !isStorageError(p.err) { // such as a compressed stream that was cut off
		b.report.notice("an earlier run was reading %s when it ended, and the rest cannot be read: %v", p.name, p.err)
		return nil
	}
	return p.err
}
