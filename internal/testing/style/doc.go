// Package style checks the habits of this code that no linter does. It holds only tests.
package style
