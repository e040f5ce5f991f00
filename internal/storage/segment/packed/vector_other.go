//go:build !amd64 || purego

package packed

// These are false, so none of the functions below is called.
var hasVectors, hasAVX512 = false, false

func keepBetween(_ *byte, _, _ int, _ *uint64, _, _, _ int)            {}
func keepIn(_ *byte, _, _ int, _ *uint64, _, _ int, _ *uint64, _ int)  {}
func listValues(_ *byte, _, _ int, _ *uint64, _, _ int, _ *uint16) int { return 0 }
func getValue(_ *byte, _, _ int) uint64                                { return 0 }
func passBetween(*pass) int                                            { return 0 }
func passIn(*pass) int                                                 { return 0 }
func passList(*pass) int                                               { return 0 }
func unpackWide(*byte, int, uint64, *Values)                           {}
func keepWithDigits(_ *IDs, _ *Digit, _, _, _ int, _ *uint64, _ int)   {}

func keepFractions(_ *byte, _, _ int, _ *uint64, _ int, _ uint64, _ *Fractions) {}

func keepAccepted(*IDs, *Machine, *uint64, int) {}

func passingFractions(*Fractions, *Values) uint64 { return 0 }

func runMachine(*Machine, *[LaneValues]uint8, *byte, int) {}

func keepRoughly(_ *byte, _, _ int, _ *uint64, _ int, _ []roughReciprocal, _ int) {}
