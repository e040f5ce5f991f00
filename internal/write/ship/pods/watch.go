package pods

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/base/sleep"
)

var retryDelays = backoff.Policy{Min: 200 * time.Millisecond, Max: 10 * time.Second}

const (
	// watchFor is the least time after which the pods are listed again.
	watchFor = 10 * time.Minute
	// onlyMetadata keeps pods' specs, which are large and can hold secrets, from being sent at all.
	onlyMetadata = "application/json;g=meta.k8s.io;v=v1;as=PartialObjectMetadata"
)

type watcher struct {
	*Directory
	api     *kube.Client
	machine string
	// tried says that the first list has come or failed.
	tried func()
	// failing and unsaved say that the user has been told so.
	failing, unsaved bool
}

// Watch follows the pods of a machine until stop is called. The channel closes once the first list has come or failed.
func (d *Directory) Watch(api *kube.Client, machine string) (tried <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	first := make(chan struct{})
	w := &watcher{Directory: d, api: api, machine: machine, tried: sync.OnceFunc(func() { close(first) })}
	var wg sync.WaitGroup
	wg.Go(func() { w.run(ctx) })
	return first, func() {
		cancel()
		wg.Wait()
	}
}

func (w *watcher) run(ctx context.Context) {
	for delay := time.Duration(0); sleep.For(ctx, delay+rand.N(delay/2+1)); delay = retryDelays.Next(delay) {
		start := time.Now()
		err := w.follow(ctx)
		w.tried()
		if err != nil && ctx.Err() == nil && !w.failing {
			w.failing = true
			w.notice("cannot watch pods, so the lines of new ones are sent without labels: " + err.Error())
		}
		if time.Since(start) > retryDelays.Max {
			delay = 0
		}
	}
}

// follow lists the pods, and takes their changes until the server ends the watch.
func (w *watcher) follow(ctx context.Context) error {
	lasts := watchFor + rand.N(watchFor)
	ctx, cancel := context.WithTimeout(ctx, lasts+time.Minute)
	defer cancel()
	query := url.Values{"fieldSelector": {"spec.nodeName=" + w.machine}}
	version, err := w.list(ctx, query)
	if err != nil {
		return err
	}
	query.Set("watch", "true")
	query.Set("resourceVersion", version)
	query.Set("timeoutSeconds", strconv.Itoa(int(lasts.Seconds())))
	body, err := w.api.Open(ctx, http.MethodGet, "/api/v1/pods?"+query.Encode(), onlyMetadata, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	if w.failing {
		w.failing = false
		w.notice("pods are being watched again")
	}
	for events := json.NewDecoder(body); ; w.store() {
		var event struct {
			Type   string
			Object kube.Object
		}
		if err := events.Decode(&event); errors.Is(err, io.EOF) || event.Type == "ERROR" { // That says to list again.
			return nil
		} else if err != nil {
			return err
		}
		switch event.Type {
		case "ADDED", "MODIFIED":
			w.learn(event.Object.Meta, time.Time{})
		case "DELETED":
			w.learn(event.Object.Meta, time.Now())
		}
	}
}

func (w *watcher) list(ctx context.Context, query url.Values) (version string, err error) {
	body, err := w.api.Open(ctx, http.MethodGet, "/api/v1/pods?"+query.Encode(), onlyMetadata+"List", nil)
	if err != nil {
		return "", err
	}
	defer body.Close()
	var list struct {
		kube.Object
		Items []kube.Object
	}
	if err := json.NewDecoder(body).Decode(&list); err != nil {
		return "", err
	}
	present := map[string]bool{}
	for _, item := range list.Items {
		w.learn(item.Meta, time.Time{})
		present[logUID(item.Meta)] = true
	}
	if len(present) == 0 {
		w.notice("Kubernetes has no pods on " + strconv.Quote(w.machine) + ", so check --kubernetes-node")
	}
	w.keepOnly(present)
	w.tried()
	w.store()
	return list.ResourceVersion, nil
}

func (w *watcher) learn(meta kube.Meta, gone time.Time) {
	w.put(logUID(meta), pod{Workload: workloadOf(meta), Labels: meta.Labels, Gone: gone})
}

func (w *watcher) store() {
	if err := w.save(); err != nil && !w.unsaved {
		w.unsaved = true
		w.notice("cannot save the pods' labels for the next run: " + err.Error())
	}
}
