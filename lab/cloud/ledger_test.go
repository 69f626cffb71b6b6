package cloud

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"larkspur/internal/base/durable"
)

func orFatal(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// loadFile opens a folder's ledger as a cloud does, and then appends to it.
func loadFile(t *testing.T, dir string, more ...Entry) ([]Entry, error) {
	f, err := OpenFile(dir)
	orFatal(t, err)
	defer func() { orFatal(t, f.Close()) }()
	entries, err := f.Load()
	if err == nil && len(more) > 0 {
		orFatal(t, f.Append(more, always))
	}
	return entries, err
}

// The fixture's origin is in internal/control/consensus/fixture/testdata.
func TestALedgerOfFormat1OpensWholeAndIsMigrated(t *testing.T) {
	dir, old := openWhole(t, "testdata/format1")
	if kept, err := os.ReadFile(filepath.Join(dir, ledgerFile+".format1")); !bytes.Equal(kept, old) {
		t.Errorf("the old file wasn't kept: %v", err)
	}
}

func TestALedgerOfFormat2OpensWholeAndIsMigrated(t *testing.T) {
	dir, old := openWhole(t, "testdata/format2")
	if kept, err := os.ReadFile(filepath.Join(dir, ledgerFile+".format2")); !bytes.Equal(kept, old) {
		t.Errorf("the old file wasn't kept: %v", err)
	}
}

// openWhole checks a copy of a fixture's ledger, before and after an append. It returns its folder and the fixture's bytes.
func openWhole(t *testing.T, fixture string) (string, []byte) {
	dir, added := t.TempDir(), Entry{Event: Released, Name: "m3-0"}
	orFatal(t, os.CopyFS(dir, os.DirFS(fixture)))
	old, err := os.ReadFile(filepath.Join(dir, ledgerFile))
	orFatal(t, err)
	entries, err := loadFile(t, dir, added)
	orFatal(t, err)
	for _, e := range entries {
		if text, err := json.Marshal(e); err != nil || !bytes.Contains(old, text) {
			t.Errorf("the file doesn't have %s", text)
		}
	}
	if want := bytes.Count(old, []byte(`"event"`)); len(entries) != want {
		t.Errorf("got %d entries, want %d", len(entries), want)
	}
	if again, err := loadFile(t, dir); err != nil || !reflect.DeepEqual(again, append(entries, added)) {
		t.Errorf("after the append: %v, %v", again, err)
	}
	return dir, old
}

func TestEveryFlipAndCutOfALedgerIsNoticed(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a", "b"} {
		_, err := loadFile(t, dir, Entry{Event: Rented, Name: name, Price: 17})
		orFatal(t, err)
	}
	path := filepath.Join(dir, ledgerFile)
	whole, err := os.ReadFile(path)
	orFatal(t, err)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		for _, damaged := range [][]byte{whole[:at], flipped} {
			orFatal(t, os.WriteFile(path, damaged, 0o600))
			_, err := loadFile(t, dir)
			if kept, _ := os.ReadFile(path); !errors.Is(err, durable.ErrDamaged) || !bytes.Equal(kept, damaged) {
				t.Errorf("%q gave %v, and is now %q", damaged, err, kept)
			}
		}
	}
}
