package objstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A request may take requestTime, and a second more for each slowestBytes that it moves. A Read of an unknown length is allowed wholeBytes.
const (
	requestTime  = 20 * time.Second
	slowestBytes = 1 << 20
	wholeBytes   = 16 << 20
	tries        = 3
)

// bucket is a Store with the S3 API.
type bucket struct {
	client       *minio.Core
	name, prefix string
	// hasVersions is set once a reply shows that the bucket keeps them.
	hasVersions atomic.Bool
	// These are the last trials that found no versions, that found If-None-Match enforced, and that found If-Match enforced.
	hadNoVersions, wasExclusive, fenced finding
}

func openBucket(name, prefix string) (Store, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://HOST:PORT")
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "" {
		return nil, errors.New("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be in every member's environment")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	b := &bucket{name: name, prefix: prefix}
	b.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", MaxRetries: tries,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: versionWatcher{transport, b},
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

func allow(ctx context.Context, bytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, requestTime+time.Duration(bytes/slowestBytes)*time.Second)
}

// Create first sees that the store, as this member reaches it, enforces If-None-Match. Some accept that header, and ignore it.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	if !b.wasExclusive.isRecent() {
		if err := checkExclusive(ctx, b.create); err != nil {
			return err
		}
		b.wasExclusive.note()
	}
	return b.create(ctx, name, data)
}

func (b *bucket) create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.put(ctx, name, data, options)
}

// put returns ErrExists if the options' condition fails.
func (b *bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := allow(ctx, int64(len(data)))
	defer cancel()
	// The parts of an interrupted upload would outlast a delete, where no listing shows them.
	options.DisableMultipart, options.SendContentMd5 = true, true
	options.DisableContentSha256 = len(data) == 0 // Otherwise the request has no Content-Length.
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return ErrExists
	}
	return err
}

func (b *bucket) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	expected := length
	if length == Whole {
		expected = wholeBytes
	}
	if length != Whole {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	ctx, cancel := allow(ctx, expected)
	defer cancel()
	body, info, header, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if reply := minio.ToErrorResponse(err); reply.Code == minio.NoSuchKey && reply.XMLName.Local == "" { // The library makes that code up.
		return nil, errors.New("the reply is a 404 that does not come from an S3 store, as from a proxy")
	} else if reply.Code == minio.NoSuchKey {
		return nil, ErrAbsent
	} else if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, ErrShort
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if offset > 0 && header.Get("Content-Range") == "" { // Its first bytes would pass for damage.
		return nil, errors.New("the store sends a whole object in spite of Range")
	}
	if length == Whole {
		return io.ReadAll(Watched(ctx, body))
	} else if info.Size >= 0 && info.Size < length {
		return nil, ErrShort
	}
	data := make([]byte, length)
	_, err = io.ReadFull(Watched(ctx, body), data)
	return data, err
}

func (b *bucket) List(ctx context.Context, folder, after string) (names []string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A listing takes a request for each thousand names, so only a silence ends it.
	silence := time.AfterFunc(requestTime, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	prefix := path.Join(b.prefix, folder) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix}
	if after != "" {
		options.StartAfter = prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		silence.Reset(requestTime)
		if object.Err != nil {
			return nil, object.Err
		}
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, context.Cause(ctx) // A listing that is cut short may end with no error.
}
