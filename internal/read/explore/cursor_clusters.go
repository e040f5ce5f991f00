package explore

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"strings"
)

// The cursor of a tail that spans clusters has a place for each, in the order of their names:
//
//	place . place . ... CRC-32 of the query, datasets and clusters . CRC-32 of all that
//
// A place is the cursor of the cluster's own tail. Until it has given one, it is ~ and the time from which its lines are owed.

// partPlace is how far a tail has come in one cluster.
type partPlace struct {
	cursor string
	// began is in Unix milliseconds. It counts only if there is no cursor.
	began int64
}

var isPartCursor = regexp.MustCompile(`^[\w-]+$`).MatchString

func checksumOf(text string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(text))) }

func unionCursor(places []partPlace, subject string) string {
	var text strings.Builder
	for _, p := range places {
		if p.cursor == "" {
			p.cursor = "~" + strconv.FormatInt(p.began, 10)
		}
		text.WriteString(p.cursor + ".")
	}
	text.WriteString(checksumOf(subject) + ".")
	return text.String() + checksumOf(text.String())
}

func isUnionCursor(text string) bool {
	end := strings.LastIndexByte(text, '.') + 1
	return end > 0 && text[end:] == checksumOf(text[:end])
}

func parseUnionCursor(text, subject string, clusters int) (places []partPlace, _ error) {
	if isPartCursor(text) {
		return nil, errCursorOther
	}
	if !isUnionCursor(text) {
		return nil, errCursor
	}
	parts := strings.SplitN(text[:strings.LastIndexByte(text, '.')], ".", clusters+1)
	if len(parts) != clusters+1 || parts[clusters] != checksumOf(subject) {
		return nil, errCursorOther
	}
	for _, part := range parts[:clusters] {
		began, err := strconv.ParseInt(strings.TrimPrefix(part, "~"), 10, 64)
		switch {
		case isPartCursor(part):
			places = append(places, partPlace{cursor: part})
		case err == nil && began >= 0:
			places = append(places, partPlace{began: began})
		default:
			return nil, errCursor
		}
	}
	return places, nil
}
