//go:build !amd64 || purego

package text

const hasVectors = false

func listKnown(*wordIndex, []wordKey, *uint32, int, *posting) (unknown, written int) {
	panic("no vectors")
}

func unpackByVectors(*placeBlock, *placedRuns, []byte) (last, starts int64) { panic("no vectors") }

func describeByVectors(_ *spellings, _, _, _, _ *uint32, _ int, _ uint32, _ keyFlags) {
	panic("no vectors")
}

func findChangedByVectors(*spellings, *uint32, []openRun, *byte) (count int) { panic("no vectors") }
