package cold

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// ErrOutOfDate means that the archive has changed under a search. Another try will do better.
var ErrOutOfDate = errors.New("it has just changed")

// Error is a failure to read the archive. It says nothing against the replica's own files, so it does not unwrap.
type Error struct {
	// Segment is the name of the one that is missing or damaged. It is empty if the trouble may be with any.
	Segment string
	Err     error
}

func (e *Error) Error() string {
	if e.Segment != "" {
		return fmt.Sprintf("cannot read the archive's segment %s: %.300v", e.Segment, e.Err)
	}
	return fmt.Sprintf("cannot read the archive: %.300v", e.Err)
}

// Catalog is one version of a shard's catalog. It is immutable.
type Catalog struct {
	*catalog.State
	catalog.Files
	// Proven is a boundary whose commits have been found in this version's history, or nil.
	Proven *line.Boundary
}

// Shard is one replica's reader of its shard's archive. It is safe for concurrent use.
type Shard struct {
	ctx     context.Context
	cache   *Cache
	follow  Follow
	damaged func(*catalog.Segment, error)

	mu      sync.Mutex
	current *Catalog // nil until one has been read
	// following is the latest look for a newer one, or nil.
	following *segment.Download
	files     map[string]*file
	lookups   map[lookupKey]*lookup
}

// Follow returns the latest version of a catalog, given an earlier one or nil. It fails unless it can prove the replica's boundary.
type Follow func(context.Context, *Catalog) (*Catalog, error)

// NewShard returns a reader that lasts until ctx ends. It tells damaged of each segment that it finds missing or damaged.
func (c *Cache) NewShard(ctx context.Context, follow Follow, damaged func(*catalog.Segment, error)) *Shard {
	s := &Shard{ctx: ctx, cache: c, follow: follow, damaged: damaged, files: map[string]*file{}, lookups: map[lookupKey]*lookup{}}
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.removeAllBut(new(catalog.State))
	})
	return s
}

// Adopt gives later searches a version, unless they have a newer one. The segments that it lacks leave the cache.
func (s *Shard) Adopt(c *Catalog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || c.Version > s.current.Version || c.Version == s.current.Version && !s.current.Proven.Proves(c.Proven) {
		s.current = c
		s.removeAllBut(c.State)
	}
}

// Forget is for a version that the store has lost. Any other may then be adopted.
func (s *Shard) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = nil
}

func (s *Shard) removeAllBut(listed *catalog.State) {
	for name, f := range s.files {
		if listed.Find(name) == nil {
			f.remove()
			delete(s.files, name)
		}
	}
}

// Catalog returns a version that has every batch which a boundary speaks of. It may return a Download.
func (s *Shard) Catalog(boundary *line.Boundary) (*Catalog, error) {
	s.mu.Lock()
	current := s.current
	s.mu.Unlock()
	suffices := func(c *Catalog) bool { return c != nil && c.Version >= boundary.Version && c.Proven.Proves(boundary) }
	if suffices(current) {
		return current, nil
	}
	return nil, start(s.ctx, func(context.Context) error {
		if latest, err := s.latest(); err != nil || suffices(latest) {
			return err
		}
		return &Error{Err: ErrOutOfDate}
	})
}

// latest returns a version that has every commit from before the call. Callers share their reads of the store.
func (s *Shard) latest() (*Catalog, error) {
	s.mu.Lock()
	earlier := s.following
	s.mu.Unlock()
	if earlier != nil {
		<-earlier.Done
	}
	s.mu.Lock()
	if current := s.current; s.following == earlier {
		s.following = start(s.ctx, func(ctx context.Context) error {
			next, err := s.follow(ctx, current)
			if err != nil {
				return &Error{Err: err}
			}
			s.Adopt(next)
			return nil
		})
	}
	following := s.following
	s.mu.Unlock()
	<-following.Done
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil && following.Err == nil {
		return nil, &Error{Err: ErrOutOfDate}
	}
	return s.current, following.Err
}

// explain turns the outcome of a segment's download into an Error, or nil.
func (s *Shard) explain(about *catalog.Segment, err error) error {
	if err == nil {
		return nil
	}
	if !catalog.IsDamage(err) {
		return &Error{Err: err}
	}
	latest, followErr := s.latest()
	if followErr != nil {
		return followErr
	}
	if latest.Find(about.Name) == nil {
		return &Error{Err: ErrOutOfDate}
	}
	s.damaged(about, err)
	return &Error{about.Name, err}
}

// Open returns one of the catalog's segments. It may return a Download, and so may any read of the segment.
func (s *Shard) Open(about *catalog.Segment) (segment.Segment, error) {
	s.mu.Lock()
	f := s.files[about.Name]
	if f == nil && s.ctx.Err() == nil && s.current != nil && s.current.Find(about.Name) != nil {
		f = &file{shard: s, files: s.current.Files, about: about}
		s.files[about.Name] = f
	}
	s.mu.Unlock()
	if f == nil {
		return nil, &Error{Err: ErrOutOfDate}
	}
	return f.open()
}

// Failed takes any error from reading a segment, and returns the one to pass on.
// Damaged bytes leave the cache, since the store may have sound ones.
func (s *Shard) Failed(about *catalog.Segment, err error) error {
	if !errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, segment.ErrUnreadable) {
		return err
	}
	s.mu.Lock()
	f := s.files[about.Name]
	s.mu.Unlock()
	if f != nil {
		f.empty()
	}
	s.damaged(about, err)
	return &Error{about.Name, err}
}

// Unread returns how many bytes of some segments are not in the cache.
func (s *Shard) Unread(segments []*catalog.Segment) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, about := range segments {
		bytes += about.Bytes
		if f := s.files[about.Name]; f != nil {
			bytes -= f.bytes.Load()
		}
	}
	return bytes
}

// Warm downloads some segments in their order, until they take a quarter of the cache or one fails.
func (s *Shard) Warm(segments []*catalog.Segment) {
	room := s.cache.maxBytes / 4 // A node has about three replicas.
	for _, about := range segments {
		load := func() error {
			source, err := s.Open(about)
			if err != nil {
				return err
			}
			return source.Verify()
		}
		room -= about.Bytes
		if room < 0 || s.Failed(about, segment.Awaiting(nil, load)) != nil {
			return
		}
	}
}
