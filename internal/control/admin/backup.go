package admin

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"larkspur/internal/base/durable"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/store"
)

const (
	backupFormat = 2
	// maxBackup bounds a backup's file, in bytes.
	maxBackup = 1 << 30
)

// Backup is everything that the controllers have saved. It holds no credentials that let anyone connect.
type Backup struct {
	Format  int    `json:"format"`
	Members int    `json:"controllers"`
	Version uint64 `json:"version"`
	SHA256  string `json:"sha256"` // of the other fields; in format 1, of State alone
	State   []byte `json:"state"`
}

func newBackup(members int, version uint64, state []byte) Backup {
	b := Backup{Format: backupFormat, Members: members, Version: version, State: state}
	b.SHA256 = b.sum()
	return b
}

func (b *Backup) sum() string {
	var covered []byte
	if b.Format > 1 {
		covered = fmt.Appendf(nil, "%d %d %d\n", b.Format, b.Members, b.Version)
	}
	return fmt.Sprintf("%x", sha256.Sum256(append(covered, b.State...)))
}

// check finds damage. A backup of format 1 has no checksum of its version and its number of controllers, so the first
// is compared with the state's, and the second is printed by a restore.
func (b *Backup) check() error {
	if b.Format < 1 || b.Format > backupFormat {
		return fmt.Errorf("has format %d, and this version of larkspur reads backups up to format %d", b.Format, backupFormat)
	}
	if b.SHA256 != b.sum() {
		return errors.New("is damaged: its checksum is wrong")
	}
	_, held, err := store.Replay(new(consensus.Found(1, 1, b.State)))
	if err == nil && held.Number != b.Version {
		err = fmt.Errorf("it says version %d, and holds version %d", b.Version, held.Number)
	}
	if err != nil {
		return fmt.Errorf("is damaged: %w", err)
	}
	return nil
}

// Write replaces a file with the backup, or leaves it as it was.
func (b *Backup) Write(path string) error {
	if err := b.check(); err != nil {
		return fmt.Errorf("the backup %w", err)
	}
	// Controllers on old disks give a backup until they learn that they have lost versions.
	if old, err := readBackup(path); err == nil && store.Lacks(b.State, old.State) {
		return fmt.Errorf("%s holds version %d, which the controllers don't have, so saved versions may have been lost. "+
			"Restore that file, or move it away", path, old.Version)
	}
	data, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'))
}

func readBackup(path string) (Backup, error) {
	f, err := os.Open(path)
	if err != nil {
		return Backup{}, err
	}
	data, err := io.ReadAll(io.LimitReader(f, maxBackup+1))
	err = errors.Join(err, f.Close())
	if err != nil {
		return Backup{}, err
	}
	b, err := parseBackup(data)
	if err != nil {
		return b, fmt.Errorf("%s %w", path, err)
	}
	return b, nil
}

func parseBackup(data []byte) (b Backup, err error) {
	if len(data) > maxBackup {
		return b, fmt.Errorf("isn't a backup: it is over %d MiB", maxBackup>>20)
	}
	if err := json.Unmarshal(data, &b); err != nil {
		return b, fmt.Errorf("isn't a backup: %w", err)
	}
	return b, b.check()
}

// RestoreOptions say what Restore starts from.
type RestoreOptions struct {
	File    string // a backup; without one, the log in Dir is used
	Dir     string // a stopped controller's folder
	Members int    // 0 means as many as before
	Force   bool   // use File even if Dir holds a later version
	Confirm bool   // don't wait for the registrars to confirm the budget and the tokens
	Now     time.Time
}

// Restored describes a restore.
type Restored struct {
	From    uint64 `json:"from_version"`
	Version uint64 `json:"version"`
	Members int    `json:"controllers"`
	// BudgetUSD and Tenants are in force once the restore is confirmed, unless it hears of a later cut or revocation.
	BudgetUSD float64  `json:"budget_usd_per_hour"`
	Tenants   []string `json:"tenants,omitempty"`
	Confirmed bool     `json:"confirmed"`
	// Kept names what the folder knew beyond the backup, and the restore has not undone.
	Kept []string `json:"kept,omitempty"`
	// SetAside is where the folder's own log was moved to, if it was damaged.
	SetAside string `json:"set_aside,omitempty"`
}

// Restore makes a folder the start of a new history, which the other controllers copy when they start.
func Restore(opts RestoreOptions) (r Restored, err error) {
	var source Backup
	if opts.File != "" {
		source, err = readBackup(opts.File)
	} else {
		_, err = os.Stat(opts.Dir)
	}
	if err != nil {
		return r, err
	}
	disk, err := consensus.OpenDisk(opts.Dir)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	var own store.Version
	log, err := disk.Load()
	if err == nil {
		_, own, err = store.Replay(&log)
	}
	damaged := errors.Is(err, consensus.ErrDamaged) && opts.File != ""
	switch {
	case damaged:
		log = consensus.State{}
		own = store.Version{}
	case err != nil:
		return r, err
	case opts.File == "" && own.Number == 0:
		return r, fmt.Errorf("%s holds no saved version: name a backup file", opts.Dir)
	case opts.File == "":
		source = newBackup(log.Members(), own.Number, store.Source(&log))
	}
	start, err := store.Restore(source.State, store.Witness(&log).Snapshot(), opts.Now)
	if err == nil && opts.Confirm {
		err = start.Confirm()
	}
	r = Restored{
		From: source.Version, Version: start.Version.Number, Members: cmp.Or(opts.Members, source.Members), Kept: start.Kept,
		BudgetUSD: start.Budget.USD(), Confirmed: opts.Confirm,
	}
	for _, t := range start.Tenants {
		if !t.Revoked {
			r.Tenants = append(r.Tenants, t.Name)
		}
	}
	switch {
	case err != nil:
		return r, err
	case start.OtherCluster && !opts.Force:
		return r, fmt.Errorf("%s belongs to another cluster than the backup: name the right folder, or pass --force", opts.Dir)
	case own.Number > source.Version && !opts.Force:
		return r, fmt.Errorf("%s holds version %d, and the backup only %d: leave the file out to keep the later one, or pass --force",
			opts.Dir, own.Number, source.Version)
	case r.Members < 1:
		return r, fmt.Errorf("a cluster can't have %d controllers", r.Members)
	}
	if damaged {
		r.SetAside, err = disk.SetAside()
		if err != nil {
			return r, err
		}
	}
	return r, disk.Save(consensus.Refound(r.Members, max(r.Version, log.Term+1), start.Snapshot))
}
