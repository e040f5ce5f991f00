//go:build !linux

package intern

func mapMemory(int) []byte { return nil }

func fillPages([]byte) {}

func dropPages([]byte) {}

func unmapMemory([]byte) {}
