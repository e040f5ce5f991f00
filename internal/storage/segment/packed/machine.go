package packed

import "math/bits"

// MaxMachineStates is the most states that a Machine has.
const MaxMachineStates = 64

// Machine is a finite automaton over hexadecimal digits, which starts in state 0.
//
// Its tables are in pages of eight states, each of which one vector instruction can look in.
// They name a state by its code, which has its place in its page, and below that the page.
type Machine struct {
	next [MaxMachineStates / 8][8 << DigitBits]uint8
	// accepts has the highest bit set for the code of each state that does.
	accepts [8 << DigitBits]uint8
	// lastPage is that of the greatest state.
	lastPage int
}

func codeOf(state int) uint8 { return uint8(state%8<<DigitBits | state/8) }

// SetNext sets the state that a digit leads to.
func (m *Machine) SetNext(from, digit, to int) {
	m.next[from/8][from%8<<DigitBits|digit] = codeOf(to)
	m.lastPage = max(m.lastPage, to/8)
}

// Accept makes a state one that accepts.
func (m *Machine) Accept(state int) { m.accepts[codeOf(state)] = 0x80 }

// KeepAccepted keeps the IDs whose digits take a machine to a state that accepts.
func (ids *IDs) KeepAccepted(m *Machine, masks []uint64) {
	if hasAVX512 {
		ids.check(len(masks))
		keepAccepted(ids, m, &masks[0], len(masks))
		return
	}
	for i, mask := range masks {
		if mask == 0 {
			continue
		}
		var codes [LaneValues]uint8
		m.run(&codes, ids.Head.At(i), mask)
		m.run(&codes, ids.Tail.At(i), mask)
		for ; mask != 0; mask &= mask - 1 {
			if m.accepts[codes[bits.TrailingZeros64(mask)]] == 0 {
				masks[i] &^= mask & -mask
			}
		}
	}
}

// run takes the states in a mask over the digits of a lane of any width.
func (m *Machine) run(codes *[LaneValues]uint8, lane Lane, mask uint64) {
	if hasVectors && len(lane) > 0 {
		runMachine(m, codes, &lane[0], lane.Width()/DigitBits)
		return
	}
	var values Values
	for len(lane) > 0 {
		part := lane[:min(len(lane), 8*64)]
		part.Some(mask, 0, &values)
		for shift := 0; shift < part.Width(); shift += DigitBits {
			for rest := mask; rest != 0; rest &= rest - 1 {
				i := bits.TrailingZeros64(rest) & 63
				codes[i] = m.next[codes[i]&0x07][codes[i]&0x70|uint8(values[i]>>shift)&0x0f]
			}
		}
		lane = lane[len(part):]
	}
}
