package serve

import "bytes"

// AppendInCluster appends a line that a Renderer wrote, with the name of its cluster before its dataset. A name needs no escapes.
func AppendInCluster(dst, body []byte, name string) []byte {
	at := max(bytes.Index(body, []byte(`,"dataset":"`)), 0) // Only the ID and the shard come before that.
	dst = append(append(dst, body[:at]...), `,"cluster":"`...)
	return append(append(append(dst, name...), '"'), body[at:]...)
}
