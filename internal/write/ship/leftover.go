package ship

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// leftover is what earlier runs have left unsent in a state directory.
// Which shared directory a run gets is chance, so every run sends all that are free.
type leftover struct {
	lock     *os.File // nil if the caller holds it
	outboxes []*outbox
	stream   string
}

func (b *batch) asLeftover(lock *os.File) leftover {
	return leftover{lock, append(b.others, b.outbox), b.state.Stream}
}

// stateDirs returns the directories whose outboxes this run answers for.
func (s *shipper) stateDirs(root string) ([]string, error) {
	entries, err := os.ReadDir(root)
	dirs := []string{root}
	for _, entry := range entries {
		if s.Shared && entry.IsDir() && strings.HasPrefix(entry.Name(), sparePrefix) {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	return dirs, err
}

// sendFreeOutboxes makes room on a full disk, and needs none.
func (s *shipper) sendFreeOutboxes(ctx context.Context, root string) error {
	dirs, _ := s.stateDirs(root) // there may have been no room to make it
	for _, dir := range dirs {
		if !hasRequests(dir) {
			continue
		}
		locked, err := tryLock(dir)
		if locked != nil {
			err = s.sendOutbox(ctx, dir)
			locked.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendOutbox empties that of a directory which is locked.
func (s *shipper) sendOutbox(ctx context.Context, dir string) error {
	b, err := s.reopen(dir)
	if err == nil {
		err = b.asLeftover(nil).send(ctx, s.link)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// openLeftovers locks the directories of a cluster that are free and have unsent requests or spools.
func (s *shipper) openLeftovers(ctx context.Context, root string, ids map[identity]bool) (found []leftover, _ error) {
	ended := map[identity]bool{} // no spool there goes on in one of this run's pipes
	for id := range ids {
		ended[id] = false
	}
	dirs, err := s.stateDirs(root)
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		l, err := s.openLeftover(ctx, dir, ended)
		if err != nil {
			return found, err
		}
		if l.lock != nil {
			found = append(found, l)
		}
	}
	return found, nil
}

func (s *shipper) openLeftover(ctx context.Context, dir string, pipes map[identity]bool) (leftover, error) {
	if !hasRequests(dir) && !hasSpools(dir) {
		return leftover{}, nil
	}
	locked, err := tryLock(dir)
	if locked == nil {
		return leftover{}, err
	}
	var b *batch
	err = s.recoverSpools(ctx, dir, pipes)
	if err == nil {
		b, err = s.reopen(dir)
	}
	if err != nil {
		locked.Close()
		return leftover{}, err
	}
	return b.asLeftover(locked), nil
}

func hasRequests(dir string) bool {
	requests, _ := fs.Glob(os.DirFS(dir), "*.request") // the pattern is sound
	return len(requests) > 0
}

func hasSpools(dir string) bool {
	spools, _ := fs.Glob(os.DirFS(dir), spoolPrefix+"*") // the pattern is sound
	return len(spools) > 0
}

// reopen returns a batch that reads no files, for a directory that is locked.
func (s *shipper) reopen(dir string) (*batch, error) {
	return newBatch(dir, new(Config), s.link.to, s.report)
}

// recoverSpools drains a directory's spools. If the disk is full, it sends the outbox to make
// room. A spool that still cannot be read waits for a later run, and does not hold up this one.
func (s *shipper) recoverSpools(ctx context.Context, dir string, pipes map[identity]bool) error {
	for hasSpools(dir) {
		b, err := s.reopen(dir)
		if err != nil {
			return err
		}
		failure, saved := b.drainSpools(pipes), s.link.saved.Load()
		if failure == nil {
			s.report.resolved(dir)
			break
		}
		if isDiskFull(failure) {
			if err := s.sendOutbox(ctx, dir); err != nil {
				return err
			}
		}
		if s.link.saved.Load() == saved {
			s.report.problem(dir, failure)
			break
		}
	}
	return nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// send empties the outboxes, and lets their directory go.
func (l leftover) send(ctx context.Context, link *link) error {
	if l.lock != nil {
		defer l.lock.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, o := range l.outboxes {
		group.Go(func() error { return l.empty(ctx, link, o) })
	}
	return group.Wait()
}

func (l leftover) empty(ctx context.Context, link *link, o *outbox) error {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	group, sending := errgroup.WithContext(sending)
	group.Go(func() error { return link.sendAll(sending, o, l.stream) })
	for o.bytes.Load() > 0 && sending.Err() == nil {
		select {
		case <-o.changed:
		case <-sending.Done():
		}
	}
	stop()
	return group.Wait()
}
