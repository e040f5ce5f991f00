// Package cases holds only tests. They send awkward inputs to a real cluster by
// every route, and check that each line can then be found as a user would ask.
package cases
