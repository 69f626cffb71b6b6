package durable

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWriteFileWritesThroughALink(t *testing.T) {
	dir := t.TempDir()
	link, target := filepath.Join(dir, "link"), filepath.Join(dir, "target")
	if err := os.Symlink("target", link); err != nil {
		t.Fatal(err)
	}
	for _, content := range []string{"a new file", "an existing one"} {
		err := WriteFile(link, []byte(content))
		got, _ := os.ReadFile(target)
		if to, _ := os.Readlink(link); err != nil || string(got) != content || to != "target" {
			t.Errorf("%s: the target holds %q, and the link points to %q: %v", content, got, to, err)
		}
	}
}
