package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// A replica acts on one archive and one history. Its boundary names the commits that its cold lines rest on.
// If the store loses only later ones, the replica reads the catalog anew and uploads again. If it loses one of those,
// the replica changes nothing there until the commit is back, the lines have expired, or an operator has given them up.

var (
	errLost      = errors.New("lacks cold lines")
	errElsewhere = fmt.Errorf("%w, which went to another archive", errLost)
)

// follow reads the latest version of the catalog.
func (a *archiver) follow(ctx context.Context) error {
	if a.log == nil {
		c, err := readCharter(ctx, a.objects, a.host.Assignment().Cluster)
		if err != nil {
			return err
		}
		a.log, a.rereadAt = catalog.NewLog(a.objects, a.shard, c.Owner), time.Now()
		a.loadProgress(c.ID)
	}
	if err := a.log.Follow(ctx); err != nil || a.identified || a.log.Version == 0 {
		return err
	}
	if err := a.checkCharter(ctx); err != nil { // The first commits follow none that would tell whose they are.
		return err
	}
	if a.store.HasCold() && !a.givesUpHistory(a.store.Boundary()) {
		if lost, err := a.log.MayHaveLostRewrite(ctx, a.hasExpired); err != nil {
			return err
		} else if lost {
			return a.lacking(fmt.Errorf("%w, since it has lost a segment, or its commits from number %d on", errLost, a.log.Version+1))
		}
	}
	if a.progress.Nonce != 0 {
		if has, err := a.log.Has(ctx, a.progress.Version, a.progress.Nonce); err != nil {
			return err
		} else if !has {
			a.progress = progress{Archive: a.progress.Archive}
		}
	}
	err := a.log.Confirm(ctx)
	a.identified = err == nil
	return err
}

// forget drops all that rests on the catalog as it was read.
func (a *archiver) forget() {
	a.log, a.identified, a.proof, a.dueSince = nil, false, nil, nil
	a.backlog, a.indexing = backlog{}, indexing{}
	a.upkeep = upkeep{uploadFailedAt: a.uploadFailedAt, checkAt: map[string]time.Time{}, suspects: map[string]error{}, putBack: map[string]bool{}}
	a.noteEnd()
}

// checkCharter fails unless the archive is still the cluster's, and the one whose catalog has been read.
func (a *archiver) checkCharter(ctx context.Context) error {
	if c, err := readCharter(ctx, a.objects, a.host.Assignment().Cluster); err != nil {
		return err
	} else if c.ID != a.progress.Archive {
		return fmt.Errorf("%w: it has another archive", catalog.ErrRewound)
	}
	return nil
}

// prove returns nil if a catalog has the history that a boundary rests on. The Log must have followed since the boundary was taken.
// earlier is one that it has proved before, or nil.
func prove(ctx context.Context, log *catalog.Log, archive string, boundary, earlier *line.Boundary) error {
	switch {
	case boundary == nil:
		return nil
	case boundary.Archive != archive:
		return errElsewhere
	case boundary.Version > log.Version:
		return fmt.Errorf("%w, since it has lost its commits from number %d on", errLost, log.Version+1)
	case earlier.Proves(boundary):
		return nil
	}
	for _, commit := range boundary.Commits {
		if slices.Contains(log.Vouched, commit) || earlier.Proves(&line.Boundary{Archive: archive, Era: boundary.Era, Commits: []line.Commit{commit}}) {
			continue
		}
		if has, err := log.Has(ctx, commit.Version, commit.Nonce); errors.Is(err, objstore.ErrDamaged) {
			return fmt.Errorf("%w, for all that it can show, since %w", errLost, err)
		} else if err != nil {
			return err
		} else if !has {
			return fmt.Errorf("%w, since its commit number %d is not the one that they went to", errLost, commit.Version)
		}
	}
	return log.Confirm(ctx)
}

// followAndProve is follow, and then sets proof to the replica's boundary. It leaves proof nil, with no error, for one that needs none any more.
func (a *archiver) followAndProve(ctx context.Context) (held *line.Boundary, err error) {
	held = a.store.Boundary()
	if err := a.follow(ctx); err != nil {
		return nil, err
	}
	switch err := prove(ctx, a.log, a.progress.Archive, held, a.proof); {
	case err == nil:
		a.proof = held
		if held != nil {
			a.log.Vouched = held.Commits
		}
	case !errors.Is(err, errLost):
		return nil, err
	case a.store.KeepsBefore(held.Before):
		return held, a.lacking(err)
	default:
		a.proof = nil
	}
	return held, nil
}

func (a *archiver) lacking(err error) error {
	return fmt.Errorf("the archive of shard %d %w. Put that back, or give them up with `shardlight admin accept-loss`", a.shard, err)
}

// givesUpHistory reports whether an operator has let the shard go on without a boundary's commits.
func (a *archiver) givesUpHistory(held *line.Boundary) bool {
	m := a.host.Assignment()
	return held != nil && m.Entry(a.shard).GivesUpHistory(held.Era) && a.isNamedBy(m)
}

// checkHistory begins each pass.
func (a *archiver) checkHistory(ctx context.Context) error {
	held, err := a.followAndProve(ctx)
	if err == nil && held != nil && a.store.KeepsBefore(held.Orphaned) {
		err = a.lacking(errElsewhere)
	}
	if (err == nil || errors.Is(err, errLost)) && a.givesUpHistory(held) {
		if err := a.checkCatalog(ctx); err != nil {
			return err
		}
		if err := a.salvage(ctx, held.Before); err != nil {
			return err
		}
		a.store.RaiseBoundary(a.newEra(held, nil))
		_, err = a.followAndProve(ctx)
	} else if err == nil && a.proof != nil && !held.NamesVersion() {
		a.store.RaiseBoundary(a.boundaryAt(held.Era, nil)) // An earlier release has raised it, and named no commit.
	} else if err == nil && a.proof != nil && a.store.KeepsBefore(held.Waived) {
		err = a.salvage(ctx, held.Waived)
	}
	return err
}

// salvage lets every replica find what the archive has of times that were given up. It may have lost
// only the commit that made a segment cold, and one replica may upload again what the others had dropped.
func (a *archiver) salvage(ctx context.Context, before line.Horizons) error {
	isPast := func(share catalog.Share) bool { return share.MinArrival < before.Of(share.Dataset) }
	return a.markCold(ctx, func(s *catalog.Segment) bool { return slices.ContainsFunc(s.Shares, isPast) })
}

// boundaryFor returns a boundary that rests on the present version. It has just proved the archive and its history to be the replica's.
func (a *archiver) boundaryFor(ctx context.Context, before line.Horizons) (*line.Boundary, error) {
	if err := a.checkCharter(ctx); err != nil {
		return nil, err
	}
	switch held, err := a.followAndProve(ctx); {
	case err != nil:
		return nil, err
	case held == nil:
		return a.boundaryAt(0, before), nil
	case a.proof != nil:
		return a.boundaryAt(held.Era, before), nil
	default:
		return a.newEra(held, before), nil
	}
}

func (a *archiver) boundaryAt(era uint64, before line.Horizons) *line.Boundary {
	commit := line.Commit{Node: uint32(a.host.Assignment().Self), Version: a.log.Version, Nonce: catalog.Sum(a.log.Nonce)}
	return &line.Boundary{Before: before, Archive: a.progress.Archive, Version: a.log.Version, Commits: []line.Commit{commit}, Era: era}
}

// newEra returns a boundary that does without the commits of another.
func (a *archiver) newEra(old *line.Boundary, before line.Horizons) *line.Boundary {
	before, _ = old.Before.Raise(before...)
	next := a.boundaryAt(old.Era+1, before)
	next.Waived = old.Before
	return next
}
