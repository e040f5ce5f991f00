//go:build !amd64 || purego

package find

// Next returns the first offset at which the probe fits and its needle has room, or -1.
func (p *Probe) Next(text []byte) int { return p.nextByWords(text) }

// BareASCII returns how many bytes come before the first ESC or byte above 127.
func BareASCII(text []byte) int { return bareByWords(text) }

const hasWideVectors = false

func skipByVectors(*byte, int, *Classes) int { return 0 }
