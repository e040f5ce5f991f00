//go:build !amd64 || purego

package find

// Next returns the first offset at which the probe fits and its needle has room, or -1.
func (p *Probe) Next(text []byte) int { return p.nextByWords(text) }

// BareASCII returns how many bytes come before the first ESC or byte above 127.
func BareASCII(text []byte) int { return bareByWords(text) }

// InsideString returns how many of the first bytes are surely ordinary characters of a JSON string, or escaped quotes.
// JSON that is quoted in JSON has little else. It may stop short near the end of the text.
func InsideString(text []byte) int { return insideStringByWords(text) }

const hasWideVectors = false

func skipByVectors(*byte, int, *Classes) int { return 0 }

func indexByVectors(*byte, int, string) int { return 0 }
