//go:build !amd64 || purego

package page

func closeUp(pages []byte, first int64) (right int) { return closeUpPlainly(pages, first) }
