package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"

	"github.com/minio/minio-go/v7"
)

// In a bucket that keeps versions, or once did, a plain removal only hides an object behind a marker. No sweep lists it
// then, so a removal must know beforehand. The bucket's settings need a permission of their own, and stores
// report them differently. So the bucket shows it by what it does: it is asked to remove an object that has no text.

// versionWatcher notes each reply that shows a version or a marker.
type versionWatcher struct {
	http.RoundTripper
	bucket *bucket
}

func (w versionWatcher) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := w.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	// While versioning is suspended every new ID is "null", which some stores without versions give too.
	if id := reply.Header.Get("X-Amz-Version-Id"); id != "" && id != "null" || reply.Header.Get("X-Amz-Delete-Marker") == "true" {
		w.bucket.hasVersions.Store(true)
	}
	return reply, nil
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	if err := b.tryForVersions(ctx); err != nil {
		return err
	}
	if !b.hasVersions.Load() {
		// This reply may be the first to show a marker, if versioning has just been turned on.
		if err := b.removeLatest(ctx, name); err != nil || !b.hasVersions.Load() {
			return err
		}
	}
	return b.removeEveryVersion(ctx, name)
}

// tryForVersions has the bucket give the replies that set hasVersions, unless it has just done so.
func (b *bucket) tryForVersions(ctx context.Context) error {
	if b.hasVersions.Load() || b.hadNoVersions.isRecent() {
		return nil
	}
	name := trialName()
	_ = b.create(ctx, name, nil) // A full store must still be freed. Most make a marker for an absent object too.
	if err := b.removeLatest(ctx, name); err != nil {
		return err
	}
	if b.hasVersions.Load() {
		_ = b.removeEveryVersion(ctx, name) // An empty object does no harm.
	} else {
		b.hadNoVersions.note()
	}
	return nil
}

// removeLatest also reads the object back. While versioning is suspended, MinIO shows a marker only in the reply to a read.
func (b *bucket) removeLatest(ctx context.Context, name string) error {
	ctx, cancel := allow(ctx, 0)
	defer cancel()
	if err := b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}); err != nil {
		return err
	}
	if _, err := b.Read(ctx, name, 0, 1); !errors.Is(err, ErrAbsent) && !errors.Is(err, ErrShort) {
		return err
	}
	return nil
}

func (b *bucket) removeEveryVersion(ctx context.Context, name string) error {
	ctx, cancel := allow(ctx, 0)
	defer cancel()
	key := path.Join(b.prefix, name)
	hadPlaceholder, err := b.removeVersions(ctx, key)
	if err == nil && hadPlaceholder { // It may have been filled since the listing.
		_, err = b.removeVersions(ctx, key)
	}
	if err != nil {
		return fmt.Errorf("the bucket keeps versions, and those of %s cannot be removed: %w", name, err)
	}
	return ctx.Err()
}

func (b *bucket) removeVersions(ctx context.Context, key string) (hadPlaceholder bool, _ error) {
	for version := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key, WithVersions: true}) {
		err := version.Err
		if err == nil && version.Key == key {
			hadPlaceholder = hadPlaceholder || version.Size == 0
			err = b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{VersionID: version.VersionID})
		}
		if err != nil {
			return false, err
		}
	}
	return hadPlaceholder, nil
}
