// Package replica keeps the copies of one shard in step, with no leader.
//
// A shard is a set of immutable batches that only grows. A batch is saved once
// two members have confirmed it in one epoch (see Quorum). Everything here
// serves one invariant:
//
//	any two proven members of an epoch hold every saved batch between them.
//
// So a search needs one member and a barrier with one other. Say that A and B
// saved batch x, and C missed it. C asks A what lies past its cursor into A's
// log, hears of x, fetches it, and answers. If A is paused, B does as well.
//
// A replica that starts cannot know that its disk is the one it left, so it is
// unproven until it has pulled from every other member (but see Receipt). Its old confirmations
// may still be in flight, so each start takes a higher incarnation, which peers
// store before they serve its pull and put in their own confirmations: if A
// confirms x, loses its disk and proves itself before B has x, then B's
// confirmation shows A's to be void.
//
// A Replica has no goroutine, socket or clock. Its Host supplies those, and
// calls it one event at a time. ../PROTOCOL.md gives the whole protocol,
// and package model checks it.
package replica
