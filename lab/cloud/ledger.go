package cloud

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/durable"
	"larkspur/internal/control/provider"
)

// Event is the kind of a ledger entry.
type Event string

// The events in a ledger. A machine is billed from Rented until Released or Reclaimed, or for the minimum bill.
const (
	Rented    Event = "rent"    // Until is when it will have booted
	Booted    Event = "boot"    // its worker was started
	Warned    Event = "warn"    // Until is when it will be reclaimed
	Released  Event = "release" // by a controller
	Reclaimed Event = "reclaim"
	Priced    Event = "price"    // new rentals of Type cost Price
	SoldOut   Event = "sold_out" // Type can't be rented before Until
	// SpotPriced sets the market's price for Type. Each of its machines is billed that, up to the machine's cap.
	SpotPriced Event = "spot_price"
	// Marked puts Token on a machine that goes on running, as its mark.
	Marked Event = "mark"
	// ZoneLost says that no machine which is booting in Zone, or is rented there before Until, ever comes up.
	ZoneLost Event = "lose_zone"
	// Answered is the final outcome of Request: the first Filled of its machines run, and the rest got Refusal.
	Answered Event = "answer"
	// Fenced is only in ledgers of formats 1 and 2. The rents that follow it boot with its Membership.
	Fenced Event = "fence"
)

// Entry is one line of the ledger. Times are on Options.Clock. A machine's entries all have Name, Type and Price.
type Entry struct {
	At    time.Duration `json:"at"`
	Event Event         `json:"event"`
	Name  string        `json:"name,omitempty"`
	Type  string        `json:"type,omitempty"`
	Price catalog.Money `json:"price,omitempty"`
	Seat  int           `json:"seat,omitempty"`
	Until time.Duration `json:"until,omitempty"`

	// A rent has these from its request. A release has its mark as the Token.
	Cap     catalog.Money `json:"cap,omitempty"`
	Cluster string        `json:"cluster,omitempty"`
	Token   string        `json:"token,omitempty"`
	Zone    string        `json:"zone,omitempty"`

	Request *provider.Request `json:"request,omitempty"`
	Filled  int               `json:"filled,omitempty"`
	Refusal provider.Error    `json:"refusal,omitempty"`

	Fence      json.RawMessage    `json:"fence,omitempty"`
	Membership *config.Membership `json:"roster,omitempty"`
}

// MaxPrice returns the most that a rent's machine can be billed. Rents of formats 1 and 2 have no cap but their price.
func (e *Entry) MaxPrice() catalog.Money { return max(e.Cap, e.Price) }

// Store keeps the ledger through the cloud's death.
type Store interface {
	Load() ([]Entry, error)
	// Append returns once all the entries are durable. After a crash or an error, all are there or none. It asks
	// confirm before and after its last write, and adds nothing if that fails.
	Append(entries []Entry, confirm func() error) error
}

// Memory is a Store for the simulator. Its zero value is an empty ledger.
type Memory struct{ Entries []Entry }

// Load implements Store.
func (m *Memory) Load() ([]Entry, error) { return m.Entries, nil }

// Append implements Store.
func (m *Memory) Append(entries []Entry, confirm func() error) error {
	if err := confirm(); err != nil {
		return err
	}
	longer := append(m.Entries, entries...) //nolint:gocritic // it counts only if confirmed
	if err := confirm(); err != nil {
		return err
	}
	m.Entries = longer
	return nil
}

// The file is a durable.File with one line of JSON for each Append. Plain lines, unlike a database, can be read while the
// cloud runs. Format 1 had the same lines without the header, and so without a checksum. Format 2 had fences
// instead of answers, and no caps.
const (
	ledgerFile   = "ledger.jsonl"
	ledgerFormat = 3
	format1Start = `{"format":1,"entries":`
	format2Start = `{"format":  2,`
)

// batch is one line of the file.
type batch struct {
	Format  int     `json:"format"`
	Entries []Entry `json:"entries"`
}

// File is a Store in a folder.
type File struct{ file *durable.File }

// OpenFile locks dir for a ledger, and creates it if need be.
func OpenFile(dir string) (*File, error) {
	file, err := durable.Open(dir, ledgerFile, ledgerFormat)
	if err != nil {
		return nil, err
	}
	return &File{file}, nil
}

// Close releases the folder.
func (s *File) Close() error { return s.file.Close() }

// Load implements Store. It must be called before Append, and migrates a ledger of an older format N, which it keeps
// as ledger.jsonl.formatN. A damaged ledger is left as it is: nothing else knows what is rented, so only an operator can
// choose to go on without it.
func (s *File) Load() ([]Entry, error) {
	entries, lines, old, err := readLedger(s.file.Path())
	switch {
	case errors.Is(err, durable.ErrDamaged):
		return nil, fmt.Errorf("%w. Put a good copy in its place, or move it away to start with no machines", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	s.file.KeepOld(old.format, old.content)
	return entries, s.file.Replace(lines)
}

// Append implements Store.
func (s *File) Append(entries []Entry, confirm func() error) error {
	line, err := json.Marshal(batch{ledgerFormat, entries})
	if err != nil {
		return err
	}
	return s.file.AppendIf(append(line, '\n'), confirm)
}

// ReadLedger reads the ledger in dir, whether or not a cloud is running on it.
func ReadLedger(dir string) ([]Entry, error) {
	path := filepath.Join(dir, ledgerFile)
	entries, _, _, err := readLedger(path)
	if errors.Is(err, durable.ErrDamaged) { // a running cloud may have been rewriting the header
		entries, _, _, err = readLedger(path)
	}
	return entries, err
}

// oldFile is a ledger that needs migrating.
type oldFile struct {
	format  int
	content []byte
}

// readLedger returns a ledger's entries, and the lines that hold them. If the file has an older format, it returns that too.
func readLedger(path string) (entries []Entry, lines []byte, old oldFile, err error) {
	lines, err = durable.ReadFile(path)
	if err != nil {
		return nil, nil, old, err
	}
	if bytes.HasPrefix(lines, []byte(format2Start)) {
		old = oldFile{2, lines}
	}
	if bytes.HasPrefix(lines, []byte(format1Start)) {
		// A last line without its newline was cut short by a crash, so its call was never answered.
		old, lines = oldFile{1, lines}, lines[:bytes.LastIndexByte(lines, '\n')+1]
	} else {
		lines, err = durable.Content(lines, cmp.Or(old.format, ledgerFormat))
		if err != nil {
			return nil, nil, old, fmt.Errorf("%s: %w", path, err)
		}
	}
	n := 0
	for line := range bytes.Lines(lines) {
		n++
		var b batch
		strict := json.NewDecoder(bytes.NewReader(line))
		strict.DisallowUnknownFields()
		if err := strict.Decode(&b); err != nil || !json.Valid(line) {
			return nil, nil, old, fmt.Errorf("%s:%d: %w: %w", path, n, durable.ErrDamaged, cmp.Or(err, errors.New("two lines have run together")))
		}
		if b.Format < 1 || b.Format > ledgerFormat {
			return nil, nil, old, fmt.Errorf("%s:%d: %w: there is no format %d", path, n, durable.ErrDamaged, b.Format)
		}
		entries = append(entries, b.Entries...)
	}
	return entries, lines, old, nil
}
