package objstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"

	"github.com/minio/minio-go/v7"
)

// CreateFenced replaces an empty object, on the condition If-Match. Where the store refuses that condition or does not enforce it, the upload is not fenced.
// It never removes name: a removal that the store carried out late would take the object.
func (b *bucket) CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error {
	fences, err := b.canFence(ctx)
	if err != nil {
		return err
	}
	if fences {
		refused, err := b.fence(ctx, name, data, proceed)
		if refused {
			b.fenced.forget()
			return cmp.Or(err, errors.New("the store has refused If-Match"))
		}
		return err
	}
	if err := proceed(); err != nil {
		return err
	}
	err = b.Create(ctx, name, data)
	if errors.Is(err, ErrExists) { // That may be an earlier try's placeholder.
		_, err = b.placeholderTag(ctx, name)
		if err == nil {
			return b.put(ctx, name, data, minio.PutObjectOptions{})
		}
	}
	return err
}

// canFence returns false only if the store has just shown that it is the condition which it refuses, or ignores. That is never
// remembered, so fencing resumes with the first upload that the store allows it for.
func (b *bucket) canFence(ctx context.Context) (bool, error) {
	if b.fenced.isRecent() {
		return true, nil
	}
	// Each trial begins with a write that works. So a fault of all writes would have to come and go in step with them.
	for range tries {
		name := trialName()
		refused, err := b.fence(ctx, name, nil, func() error { return nil })
		_ = b.Remove(ctx, name) // An empty object does no harm.
		if !refused && err != nil {
			return false, err
		} else if !refused {
			return b.enforcesIfMatch(ctx)
		}
		switch minio.ToErrorResponse(err).StatusCode {
		case http.StatusForbidden:
			if !b.requiresIfNoneMatch(ctx) {
				return false, fmt.Errorf("the store forbids a write with If-Match: %w", err)
			}
		case http.StatusBadRequest, http.StatusMethodNotAllowed:
		default: // The reply is about the condition.
			return false, nil
		}
	}
	return false, nil
}

// enforcesIfMatch reports whether a placeholder that has been removed can no longer be filled. Some stores
// ignore the condition, and some test it only against an object that exists.
func (b *bucket) enforcesIfMatch(ctx context.Context) (bool, error) {
	name := trialName()
	_, err := b.fence(ctx, name, nil, func() error { return b.Remove(ctx, name) })
	if errors.Is(err, ErrFenced) {
		b.fenced.note()
		return true, nil
	}
	_ = b.Remove(ctx, name)
	return false, err
}

func trialName() string { return "trial/" + rand.Text() }

// requiresIfNoneMatch reports whether the store forbids a new object without that condition, as a bucket's policy may.
func (b *bucket) requiresIfNoneMatch(ctx context.Context) bool {
	name := trialName()
	if minio.ToErrorResponse(b.put(ctx, name, nil, minio.PutObjectOptions{})).StatusCode == http.StatusForbidden {
		return true
	}
	_ = b.Remove(ctx, name)
	return false
}

// fence makes a placeholder, and fills it.
func (b *bucket) fence(ctx context.Context, name string, data []byte, proceed func() error) (refused bool, err error) {
	if err := b.Create(ctx, name, nil); err != nil && !errors.Is(err, ErrExists) {
		return false, err
	}
	tag, err := b.placeholderTag(ctx, name)
	if err != nil || tag == "" {
		return err == nil, err
	}
	if err := proceed(); err != nil {
		return false, err
	}
	return b.fill(ctx, name, tag, data)
}

// fill reports whether the store may have refused the condition though it was true.
func (b *bucket) fill(ctx context.Context, name, tag string, data []byte) (refused bool, err error) {
	var options minio.PutObjectOptions
	options.SetMatchETag(tag)
	err = b.put(ctx, name, data, options)
	reply := minio.ToErrorResponse(err)
	if errors.Is(err, ErrExists) || reply.Code == minio.NoSuchKey {
		_, err = b.placeholderTag(ctx, name)
		return err == nil, err
	}
	refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented}
	return slices.Contains(refusals, reply.StatusCode) || reply.Code == minio.NotImplemented, err
}

// placeholderTag returns an empty object's ETag. It fails with ErrExists for one that has been filled.
func (b *bucket) placeholderTag(ctx context.Context, name string) (string, error) {
	ctx, cancel := allow(ctx, 0)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return "", ErrFenced
	} else if err != nil {
		return "", err
	}
	defer body.Close()
	switch _, err := io.ReadFull(body, make([]byte, 1)); {
	case err == nil:
		return "", ErrExists
	case errors.Is(err, io.EOF):
		return info.ETag, nil
	default:
		return "", err
	}
}
