// Package senders tests real, unmodified log senders against a real cluster.
//
// The tests need the programs that .ci/setup.d/senders.sh installs, and the
// build tag "external". Their configurations, in testdata, are those that
// docs/shippers.md gives.
package senders
