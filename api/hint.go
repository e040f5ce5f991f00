package api

// Hint says that the question may not be the one that was meant. It never
// changes an answer's status.
type Hint struct {
	Message string `json:"message"`
	// Query, if present, is the query that was probably intended.
	Query string `json:"query,omitempty"`
}
