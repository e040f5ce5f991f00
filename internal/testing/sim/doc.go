// Package sim runs a whole cluster from one seed, on a fake clock, network and
// disk, and checks the five promises against all that its clients see. It holds
// only tests. docs/testing.md gives the commands.
//
// The seed picks the cluster, the workload, the faults and every delay. One
// goroutine runs the events in order of time. Where real code has goroutines of
// its own, they run inside a testing/synctest bubble, and the next event waits
// until they are all blocked. So a seed always replays the same history.
// The exception is a history with receipts, whose tries are goroutines that one
// event can wake together. About one such seed in ten has more than one history.
//
// These are the product's own code:
//
//	writes     ingest.Batches, ingest.Router, replica.Quorum
//	retries    intake, ingest.Writer and survey, in a history with receipts
//	replicas   host, replica and arbiter, on store, segment and wal, on vfs.Mem
//	searches   search's HTTP handlers, fanout, scatter, relay, merge, serve, query
//	repair     placement's Initial, Planner and AcceptLoss; shardmap's transitions and deltas
//	messages   msg and pb, on every lane but control's
//
// These are stand-ins, written to behave as the real ones do:
//
//	network_test.go   TCP, and wire's framing, heartbeats and redialling
//	node_test.go      package node's sockets and timers, with driver_test.go
//	gateway_test.go   intake and ingest.Writer, for every other sender
//	intake_test.go    a gateway's lease
//	arbiter_test.go   a gateway's standing, and control's wait for it to lapse
//	control_test.go   etcd, the controller's roster, and package agent
//
// Work takes no time unless a fault says so. A gateway runs one search at a
// time, since two goroutines woken by one event could run in either order.
package sim
