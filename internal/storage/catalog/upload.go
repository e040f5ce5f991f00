package catalog

import (
	"context"
	"errors"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// upload stores an object of the named segment or index, so that no text can arrive after the sweep that follows its erasure.
//
// The data is sent only if the catalog can still add the name once the placeholder is in the store. So the commit that
// makes the name garbage comes later, and a sweep after that commit lists the placeholder or the object, and removes it.
func (l *Log) upload(ctx context.Context, name, path string, data []byte) error {
	checkWanted := func() error {
		latest := *l // The caller's change is still that of its own version.
		err := latest.Follow(ctx)
		if err == nil && !latest.mayAdd(name) && latest.Reserved.Name != name {
			*l = latest
			return ErrOvertaken
		}
		return err
	}
	err := l.store.CreateFenced(ctx, path, data, checkWanted)
	if errors.Is(err, objstore.ErrExists) { // Only a lost reply gives that.
		return nil
	} else if errors.Is(err, objstore.ErrFenced) && errors.Is(checkWanted(), ErrOvertaken) {
		return ErrOvertaken
	}
	return err
}

// Withdraw removes a segment that no commit was tried for, and the objects of its index. It leaves to a sweep what it cannot remove.
func (l *Log) Withdraw(ctx context.Context, name string, indexParts int) {
	if name == "" {
		return
	}
	err := l.store.Remove(ctx, l.path(name))
	for part := 0; part < indexParts && err == nil; part++ {
		err = l.store.Remove(ctx, l.partPath(name, part))
	}
}
