package objstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"path"

	"github.com/minio/minio-go/v7"
)

// CreateFenced replaces an empty object, on the condition If-Match. Where the store refuses that condition, the upload is not fenced.
func (b *bucket) CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error {
	if b.unfenced.Load() >= tries {
		if err := proceed(); err != nil {
			return err
		}
		return b.createAnew(ctx, name, data)
	}
	if err := b.Create(ctx, name, nil); err != nil && !errors.Is(err, ErrExists) {
		return err
	}
	tag, err := b.placeholderTag(ctx, name)
	if err != nil {
		return err
	}
	if err := proceed(); err != nil {
		return err
	}
	if tag != "" {
		if refused, err := b.fill(ctx, name, tag, data); !refused {
			b.unfenced.Store(0)
			return err
		}
	}
	if err = b.createAnew(ctx, name, data); err == nil {
		b.unfenced.Add(1)
	}
	return err
}

// createAnew is Create, in place of any placeholder.
func (b *bucket) createAnew(ctx context.Context, name string, data []byte) error {
	if err := b.Remove(ctx, name); err != nil {
		return err
	}
	err := b.Create(ctx, name, data)
	if errors.Is(err, ErrExists) { // That may be a placeholder which came late.
		_, err = b.placeholderTag(ctx, name)
		return cmp.Or(err, ErrFenced)
	}
	return err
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
	return reply.StatusCode == http.StatusForbidden || reply.StatusCode == http.StatusNotImplemented || reply.Code == minio.NotImplemented, err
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
