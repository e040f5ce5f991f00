package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// A sign-in is saved as one file for each gateway's URL, so that it is never sent to another cluster.

func baseURL(gateway string) string { return strings.TrimRight(strings.TrimSpace(gateway), "/") }

func signInsDir() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "shardlight", "sign-ins"), err
}

func signInFile(dir, gateway string) string {
	return filepath.Join(dir, fmt.Sprintf("%.16x", sha256.Sum256([]byte(baseURL(gateway)))))
}

func saveSignIn(gateways []string, token string) error {
	dir, err := signInsDir()
	if err != nil {
		return err
	}
	errs := []error{os.MkdirAll(dir, 0o700)}
	for _, gateway := range gateways {
		errs = append(errs, renameio.WriteFile(signInFile(dir, gateway), []byte(token), 0o600))
	}
	return errors.Join(errs...)
}

// savedSignIn returns the sign-in of the first gateway that has one, or "".
func savedSignIn(gateways []string) string {
	dir, err := signInsDir()
	if err != nil {
		return ""
	}
	for _, gateway := range gateways {
		if token, err := os.ReadFile(signInFile(dir, gateway)); err == nil {
			return string(token)
		}
	}
	return ""
}

// forgetSignIn removes a sign-in, for every gateway that it was saved for.
func forgetSignIn(token string) error {
	dir, err := signInsDir()
	if err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if saved, _ := os.ReadFile(path); string(saved) == token {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
