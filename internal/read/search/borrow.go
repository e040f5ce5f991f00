package search

// Borrow counts memory that an admitted call needs for a while, and reports whether
// the gateway has it. What the call was admitted with is drawn on first.
func (c *Call) Borrow(bytes int) bool { return c.permit.Take(bytes) }

// Repay returns what Borrow gave.
func (c *Call) Repay(bytes int) { c.permit.Give(bytes) }
