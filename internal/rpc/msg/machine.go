package msg

import "hash/fnv"

// Machine stands for a machine's name in messages that are sent often. Two names
// that collided would count as one machine, which is the safe mistake.
type Machine uint64

// MachineNamed never returns 0, which means that no machine is named.
func MachineNamed(name string) Machine {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return Machine(hash.Sum64() | 1<<63)
}

// Is reports whether m and other name the same machine.
func (m Machine) Is(other Machine) bool { return m != 0 && m == other }
