//go:build !amd64 || purego

package text

const hasVectors = false

func chooseByVectors(_ *choices, _ *frequencies, _ *byte, _, _, _, _ *uint32, _ *uint64, _, _, _ int) {
	panic("no vectors")
}

func listKnown(*wordIndex, []wordKey, *uint32, int, *posting) (unknown, written int) {
	panic("no vectors")
}
