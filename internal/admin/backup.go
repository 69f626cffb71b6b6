package admin

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const backupFormat = 1

// Backup is everything that the controllers have saved. It holds no credentials.
type Backup struct {
	Format  int    `json:"format"`
	Members int    `json:"controllers"`
	Version uint64 `json:"version"`
	SHA256  string `json:"sha256"` // of State
	State   []byte `json:"state"`
}

func newBackup(members int, version uint64, state []byte) Backup {
	return Backup{backupFormat, members, version, fmt.Sprintf("%x", sha256.Sum256(state)), state}
}

// Write replaces a file with the backup, or leaves it as it was.
func (b *Backup) Write(path string) error {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if err = errors.Join(json.NewEncoder(f).Encode(b), f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return nil
}
