// Package pods knows the labels and the workload of each pod on one Kubernetes machine.
//
// A question is answered from memory, so no line waits for the API server. A watch keeps that memory up to date,
// and a file keeps it across restarts, for the lines of pods that the API server has forgotten by then.
package pods

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/shardlight/shardlight/internal/model/line"
)

// maxGone is how many deleted pods are remembered, for their unsent lines. It is about 20 machines' worth.
const maxGone = 2000

// pod is what is known of one, as it is stored.
type pod struct {
	Workload string            `json:"workload"`
	Labels   map[string]string `json:"labels,omitempty"`
	// Gone is when it was found to be deleted.
	Gone time.Time `json:"gone,omitzero"`
}

// Directory is the known pods, by the UID in the path of their logs. It is safe for concurrent use.
type Directory struct {
	path   string
	notice func(string)

	mu    sync.Mutex
	pods  map[string]pod
	dirty bool
}

// Open reads what an earlier run has left at path.
func Open(path string, notice func(string)) *Directory {
	d := &Directory{path: path, notice: notice}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &d.pods)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		notice("cannot read the pods that were known before: " + err.Error())
	}
	if err != nil || d.pods == nil {
		d.pods = map[string]pod{}
	}
	return d
}

// Fields returns those for the lines of a pod, with the labels in order, and whether the pod is known.
func (d *Directory) Fields(uid string) (fields []line.Field, known bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p, known := d.pods[uid]
	if !known {
		return nil, false
	}
	fields = append(fields, line.Field{Name: line.WorkloadField, Value: p.Workload})
	for _, name := range slices.Sorted(maps.Keys(p.Labels)) {
		fields = append(fields, line.Field{Name: line.PodLabelPrefix + name, Value: p.Labels[name]})
	}
	return fields, true
}

func (d *Directory) put(uid string, p pod) {
	d.mu.Lock()
	defer d.mu.Unlock()
	old, known := d.pods[uid]
	if !known || old.Workload != p.Workload || !old.Gone.Equal(p.Gone) || !maps.Equal(old.Labels, p.Labels) {
		d.pods[uid], d.dirty = p, true
	}
}

// keepOnly notes that all other pods are gone.
func (d *Directory) keepOnly(uids map[string]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for uid, p := range d.pods {
		if !uids[uid] && p.Gone.IsZero() {
			p.Gone = time.Now()
			d.pods[uid], d.dirty = p, true
		}
	}
}

// save forgets the pods that have been gone longest, and stores the rest if anything has changed.
func (d *Directory) save() error {
	data, err := d.snapshot()
	if data == nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(d.path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(d.path, data, 0o600, renameio.WithTempDir(filepath.Dir(d.path)))
}

func (d *Directory) snapshot() ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.dirty {
		return nil, nil
	}
	gone := slices.DeleteFunc(slices.Collect(maps.Keys(d.pods)), func(uid string) bool { return d.pods[uid].Gone.IsZero() })
	slices.SortFunc(gone, func(a, b string) int { return cmp.Or(d.pods[a].Gone.Compare(d.pods[b].Gone), cmp.Compare(a, b)) })
	for _, uid := range gone[:max(0, len(gone)-maxGone)] {
		delete(d.pods, uid)
	}
	d.dirty = false
	return json.Marshal(d.pods)
}
