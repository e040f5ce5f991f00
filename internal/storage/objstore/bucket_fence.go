package objstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// CreateFenced replaces an empty object, on the condition If-Match. Where the store refuses that condition, the upload is not fenced.
// It never removes name: a removal that the store carried out late would take the object.
func (b *bucket) CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error {
	fences, err := b.canFence(ctx)
	if err != nil {
		return err
	}
	if fences {
		refused, err := b.fence(ctx, name, data, proceed)
		if refused {
			b.trial.Store(nil)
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

// fenceTrial says whether the store took If-Match when it was last tried.
type fenceTrial struct {
	passed bool
	at     time.Time
	// first is when this run of trials began.
	first time.Time
}

// canFence tries the condition on an object of its own. A refusal may be a passing fault, so it
// holds only for as long again as the store has been refusing, and for an hour at most.
func (b *bucket) canFence(ctx context.Context) (bool, error) {
	last := b.trial.Load()
	if last != nil && (last.passed || time.Since(last.at) < min(last.at.Sub(last.first), time.Hour)) {
		return last.passed, nil
	}
	name := "trial/" + rand.Text()
	refused, err := b.fence(ctx, name, nil, func() error { return nil })
	_ = b.Remove(ctx, name) // An empty object does no harm.
	if err != nil && !refused {
		return false, err
	}
	now := time.Now()
	next := &fenceTrial{passed: !refused, at: now, first: now}
	if last != nil {
		next.first = last.first
	}
	b.trial.Store(next)
	return !refused, nil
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

// fill reports whether the store refused the condition though it was true.
func (b *bucket) fill(ctx context.Context, name, tag string, data []byte) (refused bool, err error) {
	var options minio.PutObjectOptions
	options.SetMatchETag(tag)
	err = b.put(ctx, name, data, options)
	reply := minio.ToErrorResponse(err)
	if errors.Is(err, ErrExists) || reply.Code == minio.NoSuchKey {
		_, err = b.placeholderTag(ctx, name)
		return err == nil, err
	}
	// A policy may require If-None-Match.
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
