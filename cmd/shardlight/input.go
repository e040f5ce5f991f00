package main

import (
	"io"
	"os"
)

// readInput returns up to so many of the first bytes of a file, or of standard input if the path is "-".
func readInput(path string, stdin io.Reader, maxBytes int64) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		stdin = file
	}
	return io.ReadAll(io.LimitReader(stdin, maxBytes))
}
