//go:build !unix

package durable

import (
	"errors"
	"os"
)

// Lock always fails. Only the Go client runs on these systems, and it keeps no files.
func Lock(*os.File) error { return errors.ErrUnsupported }
