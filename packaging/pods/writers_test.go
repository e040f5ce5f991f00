//go:build pods

package pods

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// writers number their lines, at about 400 a second, until /tmp/stop appears. They then put the count in /tmp/count.
const writers = `
apiVersion: apps/v1
kind: Deployment
metadata: {name: checkout, namespace: default}
spec:
  replicas: 2
  selector: {matchLabels: {app.kubernetes.io/name: checkout}}
  template:
    metadata: {labels: {app.kubernetes.io/name: checkout, track: first}}
    spec:
      containers:
        - name: writer
          image: localhost/busybox:1
          command:
            - sh
            - -c
            - |
              n=0
              while [ ! -e /tmp/stop ]; do
                n=$((n + 1))
                echo "order $n was paid for, and will be packed and sent as soon as the warehouse has found all of it"
                [ $((n % 40)) != 0 ] || busybox sleep 0.1
              done
              echo $n >/tmp/count
              exec busybox sleep inf
`

const written = "namespace:=default container:=writer"

func (r *rig) writerPods() []string {
	return strings.Fields(r.kubectl("-n default get pods -o jsonpath={.items[*].metadata.name}"))
}

// awaitCompression waits until the kubelet has rotated each writer's log twice, and compressed the older one.
func (r *rig) awaitCompression() {
	for _, pod := range r.writerPods() {
		r.eventually("a compressed log", func() error {
			found, err := filepath.Glob(filepath.Join(os.Getenv("STATE"), "m*/log/pods/default_"+pod+"_*/writer/*.gz"))
			if len(found) == 0 {
				return fmt.Errorf("%s has none (%w)", pod, err)
			}
			return nil
		})
	}
}

// count returns an error unless the answer is complete.
func (r *rig) count(query string) (int64, error) {
	count, err := r.admin().Count(r.Context(), client.CountRequest{Query: query, From: "1d", Timeout: 30 * time.Second})
	if err != nil {
		return 0, err
	} else if count.Summary.Status != api.Complete {
		return 0, fmt.Errorf("the answer is %s: %+v", count.Summary.Status, count.Summary.Missing)
	}
	return count.Total, nil
}

// keepAsking counts the writers' lines again and again. Every answer must be complete, and none lower than the last.
func (r *rig) keepAsking() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var wg sync.WaitGroup
	asked := 0
	wg.Go(func() {
		for last := int64(0); ctx.Err() == nil; asked++ {
			total, err := r.count(written)
			if r.Context().Err() == nil && (err != nil || total < last) {
				r.Errorf("%3.0fs: a count gave %d after %d: %v", time.Since(r.began).Seconds(), total, last, err)
			}
			last = max(last, total)
			time.Sleep(50 * time.Millisecond)
		}
	})
	r.Cleanup(wg.Wait)
	return func() {
		cancel()
		wg.Wait()
		r.step(fmt.Sprint(asked, " counts were checked"))
	}
}

// stopWriters returns how many lines each has written.
func (r *rig) stopWriters() map[string]int {
	counts := map[string]int{}
	for _, pod := range r.writerPods() {
		count, err := strconv.Atoi(run(r.T, "", "kubectl", "exec", pod, "--", "sh", "-c",
			": >/tmp/stop; until [ -s /tmp/count ]; do busybox sleep 0.1; done; busybox cat /tmp/count"))
		if err != nil {
			r.Fatal(err)
		}
		counts[pod] = count
	}
	return counts
}

// compare checks that a writer's lines are stored once each, in order, and with their pod's fields.
func (r *rig) compare(pod string, count int) {
	query := written + " pod:=" + pod
	r.eventually("the last line", func() error {
		found, err := r.count(fmt.Sprintf(`%s "order %d was"`, query, count))
		if err == nil && found == 0 {
			return fmt.Errorf("line %d of %s has not come", count, pod)
		}
		return err
	})
	r.eventually("every line", func() error { // Requests overtake each other.
		found, err := r.count(query)
		if err == nil && found < int64(count) {
			return fmt.Errorf("%s has %d of %d", pod, found, count)
		}
		return err
	})
	lines, summary, err := r.admin().SearchAll(r.Context(), client.SearchRequest{Query: query, From: "1d", Order: "asc", Timeout: time.Minute})
	if err != nil || summary.Status != api.Complete || len(lines) != count {
		r.Fatalf("%s wrote %d lines, and a search gave %d: %v, %+v", pod, count, len(lines), err, summary)
	}
	machine := r.kubectl("-n default get pod " + pod + " -o jsonpath={.spec.nodeName}")
	var tracks []string
	for i, l := range lines {
		f := l.Fields
		if !strings.HasPrefix(l.Message, fmt.Sprintf("order %d was", i+1)) || f["workload"] != "checkout" || f["node"] != machine || f["host"] != machine ||
			f["pod_labels.app.kubernetes.io/name"] != "checkout" || f["pod_labels_unknown"] != "" {
			r.Fatalf("line %d of %s is %+v", i+1, pod, l)
		}
		if track := f["pod_labels.track"]; len(tracks) == 0 || tracks[len(tracks)-1] != track {
			tracks = append(tracks, track)
		}
	}
	if got := strings.Join(tracks, " "); got != "first second" {
		r.Errorf("the label of %s went through %q", pod, got)
	}
	r.step(fmt.Sprintf("all %d lines of %s are there", count, pod))
}
