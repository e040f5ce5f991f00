package search

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// ErrForbidden refuses a call for a dataset that its caller may not read.
var ErrForbidden = errors.New("access is denied")

// chooseDatasets reads the dataset parameter, whose default is all that the caller may read. Somebody who may not
// read them all gets the same refusal for a name that is forbidden and one that is unknown, and so cannot list them.
func (c *Call) chooseDatasets(known settings.Set) (_ line.DatasetList, named bool, _ error) {
	access := c.service.config.Access(c.ctx)
	if c.asked != nil {
		list, err := askedDatasets(c.asked, known, access)
		return list, false, err
	}
	var names []string
	for _, asked := range splitNames(c.Form["dataset"]) {
		name, exists := known.FindDataset(asked)
		switch {
		case exists && access.MayRead(name):
			names = append(names, name)
		case access.All:
			return "", false, fmt.Errorf("there is no dataset %.80q; the datasets are: %s", asked, strings.Join(settings.Datasets.Names(known), ", "))
		default:
			return "", false, errMayNotRead(asked)
		}
	}
	list := localDatasets(names, known, access)
	if list.Plain() == "" {
		return "", false, fmt.Errorf("%w: you may read no dataset", ErrForbidden)
	}
	return list, names != nil, nil
}

func splitNames(lists []string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(r rune) bool { return r == ',' || r == ' ' })
}

func errMayNotRead(asked string) error {
	return fmt.Errorf("%w: you may read no dataset named %.80q", ErrForbidden, asked)
}

// namedAnywhere reads the dataset parameter of a call that spans clusters, so a name need not be known here.
func namedAnywhere(lists []string, known settings.Set, access settings.Access) (names []string, _ error) {
	for _, asked := range splitNames(lists) {
		name, exists := known.FindDataset(asked)
		if !exists {
			name = asked
		}
		if !access.MayRead(name) {
			return nil, errMayNotRead(asked)
		}
		names = append(names, name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// localDatasets lists those of the named datasets that this cluster has, or all that the caller may read if none is named.
func localDatasets(named []string, known settings.Set, access settings.Access) line.DatasetList {
	list := line.ListDatasets(slices.DeleteFunc(readable(known, access), func(name string) bool { return named != nil && !slices.Contains(named, name) })...)
	// Lines can be saved in a new dataset before it is confirmed, so nodes check a list that should have them all.
	if removed := known.RemovedDatasets(); access.All && named == nil && len(removed) <= maxRemovedListed {
		list = list.AsEvery(line.ListDatasets(removed...))
	}
	return list
}

// maxRemovedListed keeps requests small. Past it, nodes do not check that a list has every dataset.
const maxRemovedListed = 256

func readable(known settings.Set, access settings.Access) []string {
	return slices.DeleteFunc(settings.Datasets.Names(known), func(name string) bool { return !access.MayRead(name) })
}

// CursorSubject returns what a cursor must be sent again with: the query, and the datasets and remotes if the caller named any.
// A cursor is only a place, so it gives no access to the datasets of the call that made it.
func (c *Call) CursorSubject(query string) string {
	if c.Remotes() > 0 {
		return query + "\x00" + c.span.subject()
	}
	if c.namesDatasets {
		return query + "\x00" + string(c.Datasets)
	}
	return query
}

// MayReadAll reports whether the caller may read every dataset that there is, or will be.
func (c *Call) MayReadAll() bool {
	return c.service.config.Access(c.ctx).All && (c.asked == nil || c.asked.AllDatasets)
}
