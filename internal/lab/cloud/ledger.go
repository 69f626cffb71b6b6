package cloud

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/catalog"
	"larkspur/internal/config"
	"larkspur/internal/provider"
)

// Event is the kind of a ledger entry.
type Event string

// The events in a ledger. A machine is billed from Rented until Released or Reclaimed.
const (
	Rented    Event = "rent"    // Until is when it will have booted
	Booted    Event = "boot"    // its worker was started
	Warned    Event = "warn"    // Until is when it will be reclaimed
	Released  Event = "release" // by a controller
	Reclaimed Event = "reclaim"
	Priced    Event = "price"    // new rentals of Type cost Price
	SoldOut   Event = "sold_out" // Type can't be rented before Until
	Fenced    Event = "fence"    // calls before Fence are refused; with a rent call, Roster is what its machines boot with
)

// Entry is one line of the ledger. Times are on Options.Clock. A machine's entries all have Name, Type and Price.
type Entry struct {
	At     time.Duration  `json:"at"`
	Event  Event          `json:"event"`
	Name   string         `json:"name,omitempty"`
	Type   string         `json:"type,omitempty"`
	Price  catalog.Money  `json:"price,omitempty"`
	Seat   int            `json:"seat,omitempty"`
	Until  time.Duration  `json:"until,omitempty"`
	Fence  provider.Fence `json:"fence,omitzero"`
	Roster *config.Roster `json:"roster,omitempty"`
}

// Store keeps the ledger through the cloud's death.
type Store interface {
	Load() ([]Entry, error)
	// Append returns once all the entries are durable. After a crash or an error, all are there or none.
	Append(entries []Entry) error
}

// Memory is a Store for the simulator. Its zero value is an empty ledger.
type Memory struct{ Entries []Entry }

// Load implements Store.
func (m *Memory) Load() ([]Entry, error) { return m.Entries, nil }

// Append implements Store.
func (m *Memory) Append(entries []Entry) error {
	m.Entries = append(m.Entries, entries...)
	return nil
}

const (
	ledgerFile   = "ledger.jsonl"
	ledgerFormat = 1
)

// batch is one line of the file. Plain lines, unlike a database, can be read while the cloud runs.
type batch struct {
	Format  int     `json:"format"`
	Entries []Entry `json:"entries"`
}

// File is a Store in a folder.
type File struct {
	f   *os.File
	end int64 // of the last whole line
}

// OpenFile opens the ledger in dir, and creates both if need be. Only one process can have it open.
func OpenFile(dir string) (*File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, ledgerFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another cloud: %w", f.Name(), err), f.Close())
	}
	d, err := os.Open(dir)
	if err == nil {
		err = errors.Join(d.Sync(), d.Close())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &File{f: f}, nil
}

// Close closes the file.
func (s *File) Close() error { return s.f.Close() }

// Load implements Store. It must be called before Append.
func (s *File) Load() (entries []Entry, err error) {
	entries, s.end, err = readLedger(s.f.Name())
	return entries, err
}

// Append implements Store.
func (s *File) Append(entries []Entry) error {
	line, err := json.Marshal(batch{ledgerFormat, entries})
	if err != nil {
		return err
	}
	n, err := s.f.WriteAt(append(line, '\n'), s.end)
	if err == nil {
		err = s.f.Sync()
	}
	if err != nil {
		return errors.Join(err, s.f.Truncate(s.end))
	}
	s.end += int64(n)
	return nil
}

// ReadLedger reads the ledger in dir, whether or not a cloud is running on it.
func ReadLedger(dir string) ([]Entry, error) {
	entries, _, err := readLedger(filepath.Join(dir, ledgerFile))
	return entries, err
}

func readLedger(path string) (entries []Entry, end int64, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	// A last line without its newline was cut short by a crash, so its call was never answered.
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	n := 0
	for line := range bytes.Lines(data) {
		n++
		var b batch
		if err := json.Unmarshal(line, &b); err != nil {
			return nil, 0, fmt.Errorf("%s:%d: %w", path, n, err)
		}
		if b.Format != ledgerFormat {
			return nil, 0, fmt.Errorf("%s:%d: the ledger has format %d, and this build reads %d", path, n, b.Format, ledgerFormat)
		}
		entries = append(entries, b.Entries...)
	}
	return entries, int64(len(data)), nil
}
