package page

import "encoding/binary"

// closeUpPlainly checks whole pages, of which the first has this number, and moves their payloads together at the start.
// It returns how many were right before the first wrong one.
func closeUpPlainly(pages []byte, first int64) (right int) { return closeUpChecked(pages, first, 0) }

// closeUpChecked is closeUpPlainly, if so many of the first pages are known to be right.
func closeUpChecked(pages []byte, first int64, checked int) (right int) {
	for ; right < len(pages)/Size; right++ {
		page := pages[right*Size:][:Size]
		if right >= checked && checksum(first+int64(right), page[:Payload]) != binary.LittleEndian.Uint32(page[Payload:]) {
			break
		}
		copy(pages[right*Payload:], page[:Payload])
	}
	return right
}
