//go:build !amd64 || purego

package unlz

const hasQuickLoop = false

func quickLoop(*Block, *byte, int, int, *[256]token) {}
