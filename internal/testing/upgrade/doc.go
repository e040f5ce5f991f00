// Package upgrade tests this checkout on the data and backups of an earlier release.
// It needs that release's program, whose path is given in SHARDLIGHT_OLD_BINARY.
package upgrade
