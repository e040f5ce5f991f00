// Package upgrade tests this checkout against the real programs of earlier releases, one for each stored
// format. It builds them from the repository's history, so its tests have the build tag "external".
package upgrade
