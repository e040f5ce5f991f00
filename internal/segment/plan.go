package segment

// Plan is a query prepared for any number of Sources.
type Plan struct{}
