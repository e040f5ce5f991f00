package control

import (
	"crypto/rand"
	"errors"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// The controller applies one request at a time, so of two edits of one version of a saved search, the second is refused.
// The gateway has checked the query, and that the caller holds the role.

// saveSearch returns the search's new version. That is random, so that a control which has lost its state never gives one out twice.
func saveSearch(c *controller, d *draft, request api.AdminRequest) (string, error) {
	version := strings.ToLower(rand.Text()[:10])
	return version, c.changeSearch(d, request, func(s settings.Set, search api.SavedSearch) ([]settings.Entry, error) {
		replaced := search.Version
		search.Version = version
		return settings.SaveSearch(s, search, replaced)
	})
}

func deleteSearch(c *controller, d *draft, request api.AdminRequest) (string, error) {
	return "Deleted.", c.changeSearch(d, request, settings.DeleteSearch)
}

func (c *controller) changeSearch(d *draft, request api.AdminRequest, changeOf func(settings.Set, api.SavedSearch) ([]settings.Entry, error)) error {
	if request.Search == nil {
		return badRequest{errors.New("give a search")}
	}
	if !c.knowsConfirmed() {
		return errNoQuorum
	}
	change, err := changeOf(d.read().Settings, *request.Search)
	switch {
	case errors.Is(err, settings.ErrSearchConflict):
		return err
	case err != nil:
		return badRequest{err}
	}
	return c.changeSettings(d, false, change...)
}
