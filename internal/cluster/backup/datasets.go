package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// A page has each batch's dataset as a number, which follows from the name. A manifest lists the names,
// so that a restore can refuse a cluster that lacks one: nobody could read its lines there, and nothing would expire them.

// datasetsOf returns the names of some batches' datasets, but for the default one.
func datasetsOf(known settings.Set, batches []*line.Batch) (names []string, err error) {
	for _, b := range batches {
		name, _ := known.NumberedDataset(b.Dataset)
		if name == "" {
			return nil, errors.New("this gateway has yet to hear of a dataset")
		}
		if b.Dataset != 0 && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

// noteDatasets is safe for concurrent use.
func (p *progress) noteDatasets(names []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Datasets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Datasets, names))))
}

// checkDatasets refuses backups with lines of a dataset that the cluster lacks.
func checkDatasets(ctx context.Context, caller *shardCaller, backups []*Manifest) error {
	var needed []string
	for _, m := range backups {
		needed = append(needed, m.Datasets...)
	}
	if len(needed) == 0 {
		return nil
	}
	var info clusterInfo
	if err := caller.retry(ctx, func() error { return caller.call(ctx, "info", struct{}{}, &info) }); err != nil {
		return err
	}
	lacking := slices.DeleteFunc(line.ListDatasets(needed...).Names(), func(name string) bool { return slices.Contains(info.Datasets, name) })
	if len(lacking) > 0 {
		return fmt.Errorf("nothing was restored, since the cluster lacks datasets that have lines in the backup: %s. "+
			"Add them with `shardlight admin apply`", strings.Join(lacking, ", "))
	}
	return nil
}
