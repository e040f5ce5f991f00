package api

import "time"

// SavedSearch is a question that the holders of one role share.
type SavedSearch struct {
	// Role may be left out of a request by an admin, or by a caller who has only one that reads.
	Role  string `json:"role,omitempty"`
	Name  string `json:"name"`
	Query string `json:"query,omitempty"`
	// From and To are as in a search, so a duration is counted back from when the search is opened.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	// Datasets is empty for all that the reader may read.
	Datasets []string `json:"datasets,omitempty"`
	// Cluster is as in a search, such as "eu,us".
	Cluster string `json:"cluster,omitempty"`
	// Step, Compare and Zone are as for statistics. With Show, Compare is as for patterns.
	Step    string `json:"step,omitempty"`
	Compare string `json:"compare,omitempty"`
	Zone    string `json:"zone,omitempty"`
	// Show is "patterns" or "changes", and First is "oldest", if the web page is to open it so.
	Show  string `json:"show,omitempty"`
	First string `json:"first,omitempty"`
	// Sort is the column by which the page sorts a table, after + or -. Columns is a JSON array of the fields that it shows beside lines.
	Sort    string `json:"sort,omitempty"`
	Columns string `json:"columns,omitempty"`
	// AutoStep has the page fit the step to the range. Step is then for other readers.
	AutoStep bool `json:"auto_step,omitempty"`
	// Version is new after each change. A request gives that of the search which it replaces, renames or deletes, and none for a new one.
	Version string `json:"version,omitempty"`
	// SavedBy and SavedAt are of the last change. The gateway sets them.
	SavedBy string    `json:"saved_by,omitempty"`
	SavedAt time.Time `json:"saved_at,omitzero"`
}

// SavedSearches is the reply of GET /api/v1/searches.
type SavedSearches struct {
	// Searches are in order of role, and then of name.
	Searches []SavedSearch `json:"searches"`
	// Roles are those with which the caller can share a search.
	Roles []string `json:"roles"`
	// Warning says why the list may be out of date.
	Warning string `json:"warning,omitempty"`
}
