package ship

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
)

// leftover is the outbox of a shared state directory that no ship was using.
// Which directory a run gets is chance, so every run sends them all.
type leftover struct {
	lock   *os.File
	outbox *outbox
	stream string
}

// openLeftovers locks the directories of a cluster that are free and have unsent requests or spools.
func openLeftovers(root string, report *reporter) (found []leftover, _ error) {
	entries, err := os.ReadDir(root)
	if err != nil {
		return nil, err
	}
	dirs := []string{root}
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), sparePrefix) {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	for _, dir := range dirs {
		l, err := openLeftover(dir, report)
		if err != nil {
			return found, err
		}
		if l.lock != nil {
			found = append(found, l)
		}
	}
	return found, nil
}

func openLeftover(dir string, report *reporter) (l leftover, err error) {
	requests, err := fs.Glob(os.DirFS(dir), "*.request")
	if spools, _ := fs.Glob(os.DirFS(dir), spoolPrefix+"*"); len(requests)+len(spools) == 0 {
		return l, err
	}
	l.lock, err = tryLock(dir)
	if l.lock == nil {
		return l, err
	}
	b, err := newBatch(dir, new(Config), report)
	if err == nil {
		err = syncDir(dir) // the state that counts the last request may never have been synced
	}
	if err == nil {
		l.stream, l.outbox = b.state.Stream, b.outbox
		_, err = b.recoverSpools(nil)
	}
	if err != nil {
		l.lock.Close()
		return leftover{}, err
	}
	return l, nil
}

// send empties the outbox, and lets its directory go.
func (l leftover) send(ctx context.Context, link *link) error {
	defer l.lock.Close()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	group, sending := errgroup.WithContext(sending)
	for range senders {
		group.Go(func() error { return link.send(sending, l.outbox, l.stream) })
	}
	for l.outbox.bytes.Load() > 0 && sending.Err() == nil {
		select {
		case <-l.outbox.changed:
		case <-sending.Done():
		}
	}
	stop()
	return group.Wait()
}
