// Package model checks the replication protocol exhaustively, at small sizes.
// It holds only tests.
//
// The main model has one shard, four nodes and one batch. It uses the real
// transitions of package shardmap and the real replica.Quorum; the replicas
// themselves are abstract. Any step may happen at any time or never, which
// covers every pause, cut and lost message. In each state that can be reached it
// checks that no barrier could pass while both of its ends lack a saved batch.
//
// A second model covers what the first leaves out: log positions and cursors.
// A third covers a loss that is accepted while the given-up nodes go on saving.
// Two more cover the receipts by which a retry makes the batches of its first
// try: receipts_test.go how tries agree on one plan, and fates_test.go what
// becomes of each line as the settings change.
// The files pair_*_test.go compare designs, which the product does not have yet,
// for answering with one member of a pair.
//
// Each safety rule can be switched off, and the tests require that every one of
// them is then missed. With -v they print the shortest way to a wrong answer.
// The flag -long adds larger sizes.
package model
