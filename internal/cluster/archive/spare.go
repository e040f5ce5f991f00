package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// To erase a delete, a segment is written again before the old one goes. So the archive holds room for that, in spare
// objects that all shards share. An erasure that the store has refused removes them. New lines are committed only
// if all of them are found after the upload, so those cannot keep that room.

const (
	spareFolder = "spare"
	// wantedMark ends the name of an empty object, which outlasts the spare one. So a small shard puts back what a large one needs.
	wantedMark = ".wanted"
	// recordsBytes is room for the commits, the charter and the record of a delete.
	recordsBytes = 256 << 10
)

// spareBytes doubles from 512 KiB to 16 MiB.
func spareBytes(number int) int64 { return 512 << 10 << min(number, 5) }

// holdRoom makes sure of the spare objects, and of enough to write so many bytes again.
func (a *archiver) holdRoom(ctx context.Context, bytes int64) error {
	names, err := a.objects.List(ctx, spareFolder, "")
	create := func(name string, size int64) {
		if err != nil || slices.Contains(names, name) {
			return
		}
		noise := make([]byte, size)
		_, _ = rand.Read(noise) // It never fails. Some stores compress.
		if failure := a.objects.Create(ctx, spareFolder+"/"+name, noise); !errors.Is(failure, objstore.ErrExists) {
			err = failure
		}
	}
	for number, left := 0, bytes+bytes/4+recordsBytes; left > 0 || slices.Contains(names, fmt.Sprint(number, wantedMark)); number++ {
		create(fmt.Sprint(number), spareBytes(number))
		create(fmt.Sprint(number, wantedMark), 0)
		left -= spareBytes(number)
	}
	return err
}

// largestAdded returns the most bytes that one of a change's segments has, with one of its indexes.
func largestAdded(change *catalog.Change) int64 {
	var segment, index int64
	for _, s := range change.Add {
		segment = max(segment, s.Bytes)
	}
	for _, x := range change.AddIndexes {
		index = max(index, x.Bytes)
	}
	return segment + index
}

// forErasure does some work that may use the spare objects' room, once the store has refused it.
func (a *archiver) forErasure(work func() error) error {
	a.erasing = true
	defer func() { a.erasing = false }()
	err := work()
	a.erasureFailed = err != nil && (a.erasureFailed || !errors.Is(err, catalog.ErrOvertaken))
	return err
}

// makeRoom comes just before a write, so that others have little time to fill the room.
func (a *archiver) makeRoom(ctx context.Context) error {
	if !a.erasing || !a.erasureFailed {
		return nil
	}
	names, err := objstore.ListWithUnfinished(ctx, a.objects, spareFolder)
	for _, name := range names {
		if err == nil && !strings.HasSuffix(name, wantedMark) {
			err = a.objects.Remove(ctx, spareFolder+"/"+name)
		}
	}
	return err
}

// giveUpUndecided makes garbage of the uploads whose commits have failed, since they may hold the room that an erasure needs.
// It returns ErrOvertaken if there are any.
func (a *archiver) giveUpUndecided(ctx context.Context) error {
	if !a.erasing || !a.erasureFailed || a.sweepIn <= a.log.Edition || time.Since(a.gaveUpAt) < calmTurn {
		return nil
	}
	if err := a.log.Commit(ctx, catalog.Change{}); err != nil {
		return err
	}
	a.gaveUpAt = time.Now()
	return catalog.ErrOvertaken
}
