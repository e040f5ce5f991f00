//go:build external

package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// startSeaweedFS runs a store on loopback, puts its address and keys in the environment, and returns a place in it.
func startSeaweedFS(t *testing.T) (*url.URL, objstore.Store, *minio.Client) {
	admin := clustertest.StartSeaweedFS(t)
	t.Setenv("AWS_ENDPOINT_URL", admin.EndpointURL().String())
	t.Setenv("AWS_ACCESS_KEY_ID", clustertest.StoreKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", clustertest.StoreSecret)
	location := &url.URL{Scheme: "s3", Host: "logs", Path: "/prod"}
	store, err := objstore.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, "a first object", func() error { return store.Create(t.Context(), "first", []byte("0123456789")) })
	return location, store, admin
}

// wins reports whether a writer created an object. A busy SeaweedFS answers some of those that race with 500, which
// leaves the outcome unknown. So the writer goes on as a replica does: it tries again, and reads back what exists.
func wins(t *testing.T, store objstore.Store, name, content string) bool {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	for unsure := false; ; unsure = true {
		err := store.Create(ctx, name, []byte(content))
		if err != nil && !errors.Is(err, objstore.ErrExists) && ctx.Err() == nil {
			continue
		}
		stored, failure := store.Read(ctx, name, 0, objstore.Whole)
		if failure != nil || err == nil && string(stored) != content {
			t.Errorf("writing %q to %s gave %v, and reading it %q, %v", content, name, err, stored, failure)
		}
		return err == nil || unsure && string(stored) == content
	}
}

func TestAnArchiveInSeaweedFS(t *testing.T) {
	location, store, admin := startSeaweedFS(t)
	if data, err := store.Read(t.Context(), "first", 2, 3); string(data) != "234" {
		t.Errorf("a range gives %q, %v", data, err)
	}
	for _, offset := range []int64{8, 20} {
		if _, err := store.Read(t.Context(), "first", offset, 3); !errors.Is(err, objstore.ErrShort) {
			t.Errorf("a range from %d, past the end, gives %v", offset, err)
		}
	}
	var winners [50]atomic.Int32
	var racers sync.WaitGroup
	for i := range 4 * len(winners) {
		racers.Go(func() {
			if wins(t, store, fmt.Sprint("races/", i/4), fmt.Sprint(i)) {
				winners[i/4].Add(1)
			}
		})
	}
	racers.Wait()
	for i := range winners {
		if winners[i].Load() != 1 {
			t.Errorf("%d writers created object %d", winners[i].Load(), i)
		}
	}
	if names, err := store.List(t.Context(), "races", "7"); fmt.Sprint(names) != "[8 9]" {
		t.Errorf("the end of a listing is %q, %v", names, err)
	}
	if err := store.Create(t.Context(), "first", nil); !errors.Is(err, objstore.ErrExists) {
		t.Errorf("creating an object again gives %v", err)
	}
	checkFence(t, store)
	testArchive(t, location)
	checkRemovalWithVersioning(t, store, admin)
	checkFence(t, store)
}

func checkFence(t *testing.T, store objstore.Store) {
	const name = "fenced/a"
	ctx := t.Context()
	err := store.CreateFenced(ctx, name, []byte("hunter2"), func() error { return store.Remove(ctx, name) })
	if _, left := store.Read(ctx, name, 0, objstore.Whole); !errors.Is(err, objstore.ErrFenced) || !errors.Is(left, objstore.ErrAbsent) {
		t.Errorf("an upload without its placeholder gives %v, and reading it %v", err, left)
	}
	err = store.CreateFenced(ctx, name, []byte("kept"), func() error { return nil })
	if data, _ := store.Read(ctx, name, 0, objstore.Whole); string(data) != "kept" || errors.Join(err, store.Remove(ctx, name)) != nil {
		t.Errorf("an upload gives %v, and stores %q", err, data)
	}
}

func checkRemovalWithVersioning(t *testing.T, store objstore.Store, admin *minio.Client) {
	ctx := t.Context()
	create := func(name string) error { return store.Create(ctx, "kept/"+name, []byte("hunter2")) }
	err := errors.Join(create("before"), admin.EnableVersioning(ctx, "logs"), create("after"), create("after.1"),
		store.Remove(ctx, "kept/before"), store.Remove(ctx, "kept/after"), store.Remove(ctx, "kept/never"))
	var left []string
	for version := range admin.ListObjectsIter(ctx, "logs", minio.ListObjectsOptions{Prefix: "prod/kept/", WithVersions: true}) {
		left, err = append(left, version.Key), errors.Join(err, version.Err)
	}
	if fmt.Sprint(left) != "[prod/kept/after.1]" || err != nil {
		t.Errorf("a bucket with versioning keeps %q: %v", left, err)
	}
}
