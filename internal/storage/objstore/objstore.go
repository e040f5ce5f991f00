// Package objstore reaches an object store: a bucket with the S3 API, or a directory.
package objstore

import (
	"context"
	"errors"
	"net/url"
	"strings"
)

var (
	// ErrExists is Create's error for a name that is taken. The object may be the caller's own, if a reply was lost.
	ErrExists = errors.New("the object exists")
	// ErrAbsent is Read's error for a name that is free.
	ErrAbsent = errors.New("there is no such object")
	// ErrShort is Read's error for a range that passes the object's end.
	ErrShort = errors.New("the object is too short")
	// ErrFenced is CreateFenced's error once its placeholder has been removed.
	ErrFenced = errors.New("an upload was removed before it had ended")
)

// Whole, as a length, reads to an object's end.
const Whole = -1

// Store holds immutable objects, whose names are paths with slashes. It is safe for concurrent use.
// After any other error than those above, a change may have been made or not.
type Store interface {
	// Create durably stores an object, whole or not at all. Of any two calls with one name, at most one does so.
	Create(ctx context.Context, name string, data []byte) error
	// CreateFenced is Create for a name that is the caller's own, and for data that must not arrive once it is unwanted, however
	// long the caller or the request is held up. It makes an empty placeholder, which ListWithUnfinished shows, and then calls proceed.
	// The data is stored only if that returns nil, and only while the placeholder has not been removed.
	CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error
	// Read returns exactly length bytes, or fails.
	Read(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns the last parts of the names of a folder's objects, sorted. It leaves out those up to after, which may be empty.
	List(ctx context.Context, folder, after string) ([]string, error)
	// Remove returns nil for an object that is absent too.
	Remove(ctx context.Context, name string) error
}

// Open returns the store at s3://BUCKET/PREFIX or file:///PATH. It does no I/O.
func Open(location *url.URL) (Store, error) {
	if location.Scheme == "file" {
		return Directory(location.Path), nil
	}
	return openBucket(location.Host, strings.Trim(location.Path, "/"))
}
