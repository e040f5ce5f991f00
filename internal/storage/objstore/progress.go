package objstore

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgress returns a context in which a bucket's Read calls note whenever some bytes arrive.
func WithProgress(ctx context.Context, note func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress(note))
}

// Watched returns a body whose bytes count as the context's progress.
func Watched(ctx context.Context, body io.Reader) io.Reader {
	if note, ok := ctx.Value(progressKey{}).(progress); ok {
		return io.TeeReader(body, note)
	}
	return body
}

type progress func()

func (note progress) Write(data []byte) (int, error) {
	note()
	return len(data), nil
}
