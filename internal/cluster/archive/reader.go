package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/cold"
)

// openReader lets the store's searches read the archive, until ctx ends.
func (a *archiver) openReader(ctx context.Context, cache *cold.Cache) {
	a.reader = cache.NewShard(ctx, a.followForReader, a.searchFailed)
	a.store.UseArchive(a.reader)
}

// followForReader is a cold.Follow. A search cannot wait for the next pass, so it has a Log of its own.
func (a *archiver) followForReader(ctx context.Context, earlier *cold.Catalog) (*cold.Catalog, error) {
	boundary := a.store.Boundary()
	c, err := readCharter(ctx, a.objects, a.host.Assignment().Cluster)
	if err != nil {
		return nil, err
	}
	log := catalog.NewLog(a.objects, a.shard, c.Owner)
	var proven *line.Boundary
	if earlier != nil {
		log.State, proven = earlier.State, earlier.Proven
	}
	err = log.Follow(ctx)
	if earlier != nil && errors.Is(err, catalog.ErrRewound) {
		a.reader.Forget()
		a.rouse()
		return a.followForReader(ctx, nil)
	} else if err == nil {
		err = prove(ctx, log, c.ID, boundary, proven)
	}
	if errors.Is(err, errLost) {
		return nil, fmt.Errorf("it %w", err)
	}
	return &cold.Catalog{State: log.State, Files: log.Files, Proven: boundary}, err
}

// adopt gives searches the latest version. It comes before each sweep, so that the cache has no line that status calls erased.
func (a *archiver) adopt() {
	a.reader.Adopt(&cold.Catalog{State: a.log.State, Files: a.log.Files, Proven: a.proof})
}

// markCold must come before a boundary that rests on some segments.
func (a *archiver) markCold(ctx context.Context, chosen func(*catalog.Segment) bool) error {
	var change catalog.Change
	for _, s := range a.log.Segments {
		if !s.Cold && chosen(s) {
			change.Cold = append(change.Cold, s.Name)
		}
	}
	if change.Cold != nil {
		if err := a.annotate(ctx, change); err != nil {
			return err
		}
	}
	a.adopt()
	return nil
}
