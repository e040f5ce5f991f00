package sim

// These take away the rules of receipts. Only a history with receipts can find them.
func init() {
	const receipt, division, inquiry = "write/intake/receipt.go", "write/intake/division.go", "write/ingest/inquiry.go"
	mutants = append(mutants,
		plant("receipts: none is saved", receipt, "err = s.config.Receipts.SaveReceipt(ctx, receipt, book.revision)", "_ = receipt"),
		plant("receipts: lines are written although it was refused", receipt, "err = s.config.Receipts.SaveReceipt(", "_ = s.config.Receipts.SaveReceipt("),
		plant("receipts: a retry asks for none", receipt, "change := s.changeToCross(book, p, chunk)", "var change settings.Revision"),
		plant("receipts: the name depends on the dataset", receipt, "Name: *chunk.Identity", "Name: *chunkDigest(*chunk.Identity, 0, []byte{byte(chunk.Dataset)})"),
		plant("receipts: dropped lines are not made up", division, "case f == dropped && changed, ", "case "),
		plant("receipts: a keyed retry revives a removed dataset", division, "f != dropped && !keyed:", "f != dropped:"),
		plant("receipts: a precise retry is lost with a removed dataset", division, ", f != dropped && !keyed:", ":"),
		plant("receipts: a retry skips the masks", division, "\t\t\trun.ApplyToPart(&r, chunk.PartOf(i))\n", "\t\t\t_ = run\n"),
		plant("receipts: a retry takes the present digest", division, "if len(first.digest) > 0 {", "if false {"),
		plant("receipts: made-up lines stay deleted", "write/intake/own_key.go", "return rest.crossing(0), nil", "return rest, nil"),
		plant("receipts: a survey is trusted for old lines", "write/ingest/survey.go", "minTime >= s.From && !s.MayHave(minTime) && ", ""),
		plant("receipts: stand-ins are not asked", "write/ingest/witnesses.go", "shards = append(shards, s.whole.StandIns(ref.MinTime)...)", ""),
		plant("receipts: any one answer is a no", inquiry, "return all.coverSaved(members) && (settled || closed == len(members))", "return len(all) > 0"),
		plant("receipts: a no does not wait for the fence", inquiry, " && (settled || closed == len(members))", ""),
		plant("receipts: a replica takes a write by old rules", "replication/replica/fence.go", "case m.Unless.Ruled && ", "case false && "),
		plant("receipts: a delete erases one", "model/deletion/blank.go", "if IsTombstone(record) {", "if IsTombstone(record) {\nrecord.Fields = []line.Field{{Name: TombstoneField}}"),
	)
}
