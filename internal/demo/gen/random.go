package gen

import "math/bits"

// random is a small generator whose sequence this package controls, so that a
// seed means the same lines in every build.
type random uint64

func newRandom(seed, a, b uint64) random {
	r := random(seed)
	r = random(r.next() ^ a)
	r = random(r.next() ^ b)
	return random(r.next())
}

func (r *random) next() uint64 {
	*r += 0xa0761d6478bd642f
	hi, lo := bits.Mul64(uint64(*r), uint64(*r)^0xe7037ed1a0b428db)
	return hi ^ lo
}

// below is uniform in [0, n).
func (r *random) below(n int) int {
	hi, _ := bits.Mul64(r.next(), uint64(n))
	return int(hi)
}

// float is uniform in [0, 1).
func (r *random) float() float64 { return float64(r.next()>>11) / (1 << 53) }

// skewed lies in [1, 2^octaves), each doubling as likely as any other: Zipf's law, in steps.
func (r *random) skewed(octaves int) int {
	low := 1 << r.below(octaves)
	return low + int(r.next())&(low-1)
}

// pick favours the start of the list.
func pick[T any](r *random, list []T) T {
	x := r.next()
	return list[((x>>32)*(x&0xffffffff)>>32)*uint64(len(list))>>32]
}

// spread gives each rank a place in [0, n). Multiples of the golden ratio lie evenly, even over the first few ranks.
func spread(rank, n int) int {
	return int(uint64(rank) * 0x9e3779b97f4a7c15 >> 32 * uint64(n) >> 32)
}
