// Package gosched holds what a member does only because of how the Go runtime works.
//
// There is one cause. The scheduler has no priorities, and a busy process polls the
// network only every 10 ms. With 100 uploads ready to be decoded, a search that is due to
// answer waits behind them all, at each of its steps, and new requests lie unread.
//
// So work that can wait stays out of the scheduler's queues (Pacer), and searches allow for
// the delay that remains (Lag). The collector's work goes before everyone's, so it runs
// as seldom as memory allows (SetHeadroom, KeepWithin). docs/overload.md has what each gains.
// Long work on a node yields now and then (Yield), which also shows a rush (Rush), and a node asks for the huge pages that the runtime does not (PreferHugePages, TouchAhead).
package gosched
