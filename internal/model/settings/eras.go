package settings

// eraGap leaves room below the next claim for the eras that clocks open by going back.
const eraGap = 1_000_000

// NextEra returns an era above the set's, and above one that has been claimed. It follows the
// clock, in microseconds, so that dates still order the changes if every trace of a claim is lost.
func (s Set) NextEra(claimed uint64, now int64) uint64 {
	return max(max(claimed, s.Latest().Era)+eraGap, uint64(max(now, 0)/1000))
}

// Restated returns the set with the entries after a revision stated again, in a later era.
func (s Set) Restated(after Revision, era uint64, now int64) Set {
	return s.at(Revision{Era: max(era, s.Latest().Era+1), At: now}, s.Since(after).entries)
}
