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
func (c *Call) chooseDatasets(known settings.Set) error {
	access := c.service.config.Access(c.ctx)
	var names []string
	for _, list := range c.Form["dataset"] {
		for asked := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' }) {
			name, exists := known.FindDataset(asked)
			switch {
			case exists && access.MayRead(name):
				names = append(names, name)
			case access.All:
				return fmt.Errorf("there is no dataset %.80q; the datasets are: %s", asked, strings.Join(settings.Datasets.Names(known), ", "))
			default:
				return fmt.Errorf("%w: you may read no dataset named %.80q", ErrForbidden, asked)
			}
		}
	}
	c.namesDatasets = names != nil
	if !c.namesDatasets {
		names = readable(known, access)
	}
	if len(names) == 0 {
		return fmt.Errorf("%w: you may read no dataset", ErrForbidden)
	}
	c.listDatasets(known, access, names)
	return nil
}

// maxRemovedListed keeps requests small. Past it, nodes do not check that a list has every dataset.
const maxRemovedListed = 256

// listDatasets sets Datasets. If those should be all that there are, nodes are to check that, since the gateway's map may be stale.
func (c *Call) listDatasets(known settings.Set, access settings.Access, names []string) {
	c.Datasets = line.ListDatasets(names...)
	if removed := known.RemovedDatasets(); access.All && !c.namesDatasets && len(removed) <= maxRemovedListed {
		c.Datasets = c.Datasets.AsEvery(line.ListDatasets(removed...))
	}
}

func readable(known settings.Set, access settings.Access) []string {
	return slices.DeleteFunc(settings.Datasets.Names(known), func(name string) bool { return !access.MayRead(name) })
}

// AddNewDatasets has a call that named none read those that were added since it began, from its next Renew.
func (c *Call) AddNewDatasets() {
	if known := c.service.cluster.Map().Settings; !c.namesDatasets && known.HasOtherDatasets() {
		access := c.service.config.Access(c.ctx)
		c.listDatasets(known, access, append(c.Datasets.Names(), readable(known, access)...))
	}
}

// CursorSubject returns what a cursor must be sent again with: the query, and the datasets if the caller named any.
// A cursor is only a place, so it gives no access to the datasets of the call that made it.
func (c *Call) CursorSubject(query string) string {
	if c.namesDatasets {
		return query + "\x00" + string(c.Datasets)
	}
	return query
}
