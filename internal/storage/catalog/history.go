package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// A store can go back, be emptied, or be swapped for a copy, and then gets other commits under the same numbers.
// So a number proves nothing. Each commit has a random nonce and names its parent's, and
// a Log finds its own last commit in the store again before it adds to the catalog or removes an object.

// ErrRewound means that the store no longer has the history that a Log has read. The Log is then of no use.
var ErrRewound = errors.New("the store has gone back, or been emptied or replaced")

// Sum is the short form of a nonce.
func Sum(nonce string) uint64 { return xxh3.HashString(nonce) }

// Has reports whether the store's commit of some number has the nonce with that Sum.
// It speaks of the Log's own history only once Confirm has followed.
func (l *Log) Has(ctx context.Context, version, sum uint64) (bool, error) {
	if version == 0 {
		return true, nil
	}
	r, err := l.read(ctx, l.commits(), version)
	if errors.Is(err, objstore.ErrAbsent) {
		return false, nil
	}
	return err == nil && Sum(r.Nonce) == sum, err
}

// Confirm returns nil if the store still has the Log's last commit.
func (l *Log) Confirm(ctx context.Context) error {
	if has, err := l.Has(ctx, l.Version, Sum(l.Nonce)); has || err != nil {
		return err
	}
	return fmt.Errorf("%w: it has lost %s", ErrRewound, objstore.RecordName(l.commits(), l.Version))
}

// Reread fails unless a new reader would come to the Log's version, or a later one.
func (l *Log) Reread(ctx context.Context) error {
	fresh := &Log{State: new(State), Files: l.Files, owner: l.owner}
	for {
		before := fresh.Version
		switch err := fresh.Follow(ctx); {
		case err == nil && fresh.Version < l.Version:
			return cmp.Or(l.Confirm(ctx), fmt.Errorf("%s is %w", objstore.RecordName(l.commits(), fresh.Version+1), ErrMissing))
		case err == nil:
			return l.Confirm(ctx)
		case fresh.Version == before:
			return err
		}
	}
}

// ReadCommits fails if a commit since the last snapshot is damaged, or of another history. It spares the caller that snapshot.
func (l *Log) ReadCommits(ctx context.Context) error {
	snapshot, err := l.lastSnapshot(ctx)
	var base record
	if err == nil && snapshot > 0 {
		base, err = l.read(ctx, l.commits(), snapshot)
	}
	if err != nil {
		return err
	}
	return (&Log{State: &State{Version: snapshot, Nonce: base.Nonce}, Files: l.Files, owner: l.owner}).Follow(ctx)
}

// remove is the one way in which segments and indexes leave the store. Their names are random, and
// were known before the call. So a store that is swapped meanwhile loses none that only another history has.
func (l *Log) remove(ctx context.Context, objects []string) error {
	const perConfirm = 32
	for i, name := range objects {
		if i%perConfirm == 0 {
			if err := l.Confirm(ctx); err != nil {
				return err
			}
		}
		if err := l.store.Remove(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// MayHaveLostRewrite reports whether the store looks as if it had lost the commit that replaced a cold segment:
// it lacks that segment, and has one of a later edition. That may be the lines' only copy, and the next commit would make it garbage.
func (l *Log) MayHaveLostRewrite(ctx context.Context, hasExpired func(*Segment) bool) (bool, error) {
	names, err := l.store.List(ctx, l.segments(), "")
	isMissing := func(s *Segment) bool {
		_, listed := slices.BinarySearch(names, s.Name)
		return s.Cold && !s.Damaged && !listed && !hasExpired(s)
	}
	if err != nil || !slices.ContainsFunc(l.Segments, isMissing) || !slices.ContainsFunc(names, l.mayAdd) {
		return false, err
	}
	edition := l.Edition
	err = l.Follow(ctx)
	return err == nil && l.Edition == edition, err
}
