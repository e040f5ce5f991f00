package store

import "github.com/shardlight/shardlight/internal/storage/segment"

// A search costs something in each segment, however small, and up to a dozen small ones wait for the
// next merge. So a replica that is searched enough to pay for it first joins them into quarters of a full segment.
// Their lines are then rewritten twice. Three quarters and a little more make a full segment, whether or not
// the searches go on, so the segments that stay are as large as ever. See journal/searching/ordinary-job.md.
//
// By the time that a rush has paid for a merge, there is no processor for it. And a replica that takes over from a lost
// zone has had no searches. So once any replica of a node is searched often, all merge early while it is calm. See journal/searching/rushes.md.

// searchesPerRewrite is how many recent searches must each be spared a segment, to pay for rewriting a sealed table. A page makes four.
const searchesPerRewrite = 12_000

// oftenFrom is about five pages a second.
const oftenFrom = 600

// noteSearch counts a search. Now and then it looks for merges, so that they need not wait for the next seal.
func (s *Store) noteSearch() {
	const noteEvery = 32
	searches := s.searches.Add(1)
	if searches < oftenFrom || searches%noteEvery != 0 {
		return
	}
	wasOften := s.shared.searchedOften.recent()
	s.shared.searchedOften.note()
	if !wasOften {
		for _, store := range s.shared.openStores() {
			store.lookForEarlyMerge()
		}
	}
}

func (s *Store) lookForEarlyMerge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usable() == nil && pickEarlyMerge(s.view.files, s.mergeLimits(), s.searchesToSpare()) != nil {
		s.start(&s.merging)
	}
}

// searchesToSpare returns how many searches an early merge is taken to help. Time that would be idle costs nothing, but that of a flood of writes does.
func (s *Store) searchesToSpare() int64 {
	searches := s.searches.Load()
	if h := s.shared; h.searchedOften.recent() && !h.behind.recent() && h.rush() == 0 {
		return max(searches, 2*searchesPerRewrite)
	}
	return searches
}

// ageSearches is called at each seal. Just after it, the count of searches is about that between two seals.
func (s *Store) ageSearches() { s.searches.Add(-s.searches.Load() / 2) }

// pickEarlyMerge returns a run of the newest files that is worth merging for the sake of so many searches, or nil.
func pickEarlyMerge(files []*file, limits mergeLimits, searches int64) []*file {
	if searches < searchesPerRewrite {
		return nil
	}
	for i := max(len(files)-maxInputs, 0); i < len(files); i++ {
		r := longestRun(files[i:], limits, segment.MaxLines, segment.MaxTextBytes)
		if r.lines >= max(segment.MaxLines*3/4, fullGain*r.largest) { // To wait for more would take more memory.
			return r.files
		}
		r = longestRun(files[i:], limits, segment.MaxLines/4, segment.MaxTextBytes/4)
		n := int64(len(r.files))
		if n < 2 || 2*r.lines < 3*r.largest || searches*(n-1) < searchesPerRewrite*n {
			continue
		}
		if r.full || r.lines+r.lines/n > segment.MaxLines/4 || r.textBytes+r.textBytes/n > segment.MaxTextBytes/4 {
			return r.files
		}
	}
	return nil
}
