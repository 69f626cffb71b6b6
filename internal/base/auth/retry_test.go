package auth_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larkspur/internal/base/auth"
)

func TestGenerateCanBeRunAgainAfterAFailedWrite(t *testing.T) {
	dir := t.TempDir()
	unwritable := filepath.Join(dir, auth.CAFile)
	if err := os.Symlink("missing/file", unwritable); err != nil {
		t.Fatal(err)
	}
	if err := auth.Generate(dir); err == nil {
		t.Fatal("the write didn't fail")
	}
	_ = os.Remove(unwritable)
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	if err := auth.Generate(dir); !errors.Is(err, auth.ErrExists) || auth.Renew(dir) != nil {
		t.Errorf("a whole authority wasn't kept: %v", err)
	}
}
