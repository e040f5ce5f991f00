package client

import (
	"context"
	"net/http"

	"github.com/shardlight/shardlight/api"
)

// SavedSearches lists those of the caller's roles. It works while control is down.
func (c *Client) SavedSearches(ctx context.Context) (list api.SavedSearches, err error) {
	err = c.Call(ctx, http.MethodGet, "/api/v1/searches", nil, &list)
	return list, err
}

// SaveSearch adds a search, or replaces the one that has its Version, whose name may differ. It returns the search with its new Version.
// The error has status 409 if the name is taken, or no search has that version any more.
func (c *Client) SaveSearch(ctx context.Context, search api.SavedSearch) (saved api.SavedSearch, err error) {
	err = c.Call(ctx, http.MethodPost, "/api/v1/searches", search, &saved)
	return saved, err
}

// DeleteSearch deletes a search that was listed. The error has status 409 if it has been changed or deleted since.
func (c *Client) DeleteSearch(ctx context.Context, search api.SavedSearch) error {
	return c.Call(ctx, http.MethodPost, "/api/v1/searches/delete", search, nil)
}
