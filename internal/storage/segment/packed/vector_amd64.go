//go:build !purego

package packed

import "golang.org/x/sys/cpu"

// These are variables for the tests' sake.
var (
	// hasVectors says that the functions below may be called, but for those that need AVX-512.
	hasVectors = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
	hasAVX512  = hasVectors && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 &&
		cpu.X86.HasAVX512VL && cpu.X86.HasAVX512GFNI
)

// The first three take at least one lane, of 1 to 16 bits. The lanes lie stride bytes apart, and each has a mask.

// keepBetween keeps in the masks the values with low <= value <= low+span.
//
//go:noescape
func keepBetween(data *byte, width, stride int, masks *uint64, lanes, low, span int)

// keepIn keeps in the masks the values that are in a set, once base is added. Those sums must lie in its pages, of which there is at least one.
//
//go:noescape
func keepIn(data *byte, width, stride int, masks *uint64, lanes, base int, set *uint64, pages int)

// listValues lists base plus each value in the masks. out must have room for all the values of the lanes.
//
//go:noescape
func listValues(data *byte, width, stride int, masks *uint64, lanes, base int, out *uint16) (count int)

// getValue returns one value of a lane of 1 to 64 bits.
//
//go:noescape
func getValue(data *byte, width, i int) uint64

// unpackWide sets out to base plus each value of a lane of 1 to 64 bits.
//
//go:noescape
func unpackWide(data *byte, width int, base uint64, out *Values)

// Without AVX-512, the five functions above jump to these.

//go:noescape
func keepBetweenAVX2(data *byte, width, stride int, masks *uint64, lanes, low, span int) //nolint:unused // The assembly calls it.

//go:noescape
func keepInAVX2(data *byte, width, stride int, masks *uint64, lanes, base int, set *uint64, pages int) //nolint:unused // The assembly calls it.

//go:noescape
func listValuesAVX2(data *byte, width, stride int, masks *uint64, lanes, base int, out *uint16) (count int) //nolint:unused // The assembly calls it.

//go:noescape
func getValueAVX2(data *byte, width, i int) uint64 //nolint:unused // The assembly calls it.

//go:noescape
func unpackWideAVX2(data *byte, width int, base uint64, out *Values) //nolint:unused // The assembly calls it.

// passingFractions is Fractions.passing, for at least one reciprocal.
//
//go:noescape
func passingFractions(f *Fractions, values *Values) (passed uint64)

// keepRoughly keeps the values whose rough fraction is at most span for some reciprocal. It takes at least one of those, and one lane of 1 to 64 bits.
//
//go:noescape
func keepRoughly(data *byte, width, stride int, masks *uint64, lanes int, reciprocals []roughReciprocal, span int)

// keepWithDigits is IDs.KeepWith, for at least one lane and one digit.
//
//go:noescape
func keepWithDigits(ids *IDs, digits *Digit, count, from, to int, masks *uint64, lanes int)

// runMachine is Machine.run, for all the states and at least one digit.
//
//go:noescape
func runMachine(m *Machine, codes *[LaneValues]uint8, data *byte, digits int)

// The rest need AVX-512. The first three go over the blocks of a pass, and return how many they have taken.

// passBetween adds to out the live values with low <= value <= high.
//
//go:noescape
func passBetween(p *pass) (taken int)

// passIn adds to out the live values that are in the set.
//
//go:noescape
func passIn(p *pass) (taken int)

// passList appends the live values to listed. It also stops at a block of under two bits.
//
//go:noescape
func passList(p *pass) (taken int)

// keepFractions is Lanes.KeepFractions, for at least one lane of 1 to 64 bits.
//
//go:noescape
func keepFractions(data *byte, width, stride int, masks *uint64, lanes int, base uint64, f *Fractions)

// keepAccepted is IDs.KeepAccepted, for at least one lane.
//
//go:noescape
func keepAccepted(ids *IDs, m *Machine, masks *uint64, lanes int)
