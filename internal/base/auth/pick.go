package auth

import (
	"bytes"
	"os"
	"path/filepath"

	"larkspur/internal/base/node"
)

// sharedFiles are what every node needs beside its own pair.
var sharedFiles = []string{CAFile, hashFile(node.Client), hashFile(node.Operator)}

// Pick brings one node's credentials folder up to date, from a folder that has NAME.crt and NAME.key for many.
// It changes nothing unless it can read all of that node's files.
func Pick(from, name, to string) error {
	sources := map[string]string{secretCertFile: name + ".crt", secretKeyFile: name + ".key"}
	for _, file := range sharedFiles {
		sources[file] = file
	}
	contents := map[string][]byte{}
	for file, source := range sources {
		content, err := os.ReadFile(filepath.Join(from, source))
		if err != nil {
			return err
		}
		contents[file] = content
	}
	for file, content := range contents {
		if err := replace(filepath.Join(to, file), content); err != nil {
			return err
		}
	}
	return nil
}

// replace changes a file in one step, since its node may be reading it.
func replace(path string, content []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, content) {
		return nil
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
