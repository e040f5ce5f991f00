// Package intake is where logs come in. Each protocol is a thin decoder in
// front of one path: admit, read, normalise, save, and only then reply.
//
// Two rules hold for them all. Success is reported only once every line is
// saved. Under overload a request is held for about as long as its sender will
// wait, and then gets the reply that its protocol says to retry.
//
// # Retries
//
// Replicas keep one copy of each batch ID, so a retry is stored once if it makes the same batches. Those follow from the request's
// bytes, and from a plan: the dataset, the tenant and each line's fate, which the settings decide. The invariant is that
//
//	all the lines that are ever written for one chunk are written by one plan.
//
// A chunk with a key, IDs or precise times has an identity, which covers its sender's own words and no setting.
// Its plan is saved under that, as a receipt, before any of its lines:
//
//	first try   no rules                      the receipt says "1 2 3 to default". Batch X is saved, and the reply is lost
//	retry       line 2 now goes to payments   the receipt is recalled, so X is written again, with today's masks
//
// The invariant holds because:
//
//  1. Between two changes of the settings, every gateway makes the same plan of a chunk.
//  2. After a change, a gateway makes a plan only once it knows that no receipt from before the change exists, or ever will.
//     Nodes refuse a receipt that was made by settings older than their own, which makes their no final.
//     A change that leaves a chunk's batches as they were need not count (unaltered.go).
//  3. Lines are written only by a plan whose receipt two replicas have, so any two replicas show it.
//     A receipt that never got so far is harmless: the next try either adopts it, or saves a later one, and the latest counts.
//
// A receipt only chooses batch IDs, and never stands for lines: each try writes all of them. So a receipt that is lost,
// or has expired, can repeat lines but not lose any. The same goes for the one race that is left, in journal/ingest/retry-receipts.md.
//
// A first try from before there were receipts has only its batches to show its plan. So for a week after an upgrade, a chunk that is
// older than the upgrade and has no receipt is looked for by those (unreceipted.go).
//
// Lines that a plan dropped are in no batch. After a change they form a piece of their own, with its own identity and receipt.
//
// Other chunks have no receipt. Their plans stay in memory: with the refusal that gateways hand to each other (refused.go),
// or with the syslog session that tries again.
package intake
