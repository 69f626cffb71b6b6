package logfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkspur/internal/base/wire"
)

// Arrival is what a row says of the load.
type Arrival struct {
	Time     time.Time
	Model    string
	Deadline time.Duration
	Size     int // 0 if it was refused before its rows were read
	// Queries is how many it stands for: 1 over the share that was sampled.
	Queries float64
}

// ReadArrivals calls use for each row of a log, and returns how many rows its writers have dropped. The path is a file, a folder of
// them at any depth, or a pattern. A file that another tool has filtered or rewritten will do, if it has kept these columns.
func ReadArrivals(path string, use func(Arrival)) (dropped uint64, err error) {
	files, err := findFiles(path)
	if err != nil {
		return 0, err
	}
	for _, name := range files {
		n, err := readFile(name, use)
		if errors.Is(err, fs.ErrNotExist) && len(files) > 1 { // a writer has deleted it since
			continue
		} else if err != nil {
			return 0, fmt.Errorf("%s: %w", name, err)
		}
		dropped += n
	}
	return dropped, nil
}

func findFiles(path string) (files []string, _ error) {
	roots := []string{path}
	if _, err := os.Stat(path); err != nil {
		roots, _ = filepath.Glob(path) // a bad pattern matches nothing
		roots = slices.DeleteFunc(roots, isHidden)
		if len(roots) == 0 {
			return nil, err
		}
	}
	for _, root := range roots {
		if info, err := os.Stat(root); err != nil || !info.IsDir() {
			files = append(files, root)
			continue
		}
		err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
			switch {
			case name != "." && entry.IsDir() && isHidden(name):
				return fs.SkipDir
			case err != nil:
				return fmt.Errorf("%s: %w", root, err)
			case !entry.IsDir() && !isHidden(name) && strings.HasSuffix(name, nameSuffix):
				files = append(files, filepath.Join(root, name))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no %s file; a dispatcher finishes its first a minute after its first sampled query", path, nameSuffix)
	}
	return files, nil
}

// isHidden follows other readers of Parquet. It skips a disk's lost+found too, which only root may read.
func isHidden(path string) bool {
	name := filepath.Base(path)
	return name[0] == '.' || name[0] == '_' || name == "lost+found"
}

func readFile(path string, use func(Arrival)) (dropped uint64, err error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	return readArrivals(f, info.Size(), use)
}

func readArrivals(r io.ReaderAt, size int64, use func(Arrival)) (dropped uint64, err error) {
	defer func() { // the library trusts some of what a file says of itself
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is damaged: %v", cause)
		}
	}()
	f, err := parquet.OpenFile(r, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return 0, fmt.Errorf("it is no Parquet file, or is cut short or damaged: %w", err)
	}
	var columns [arrivalColumns]column
	for i := range columns {
		if err := columns[i].find(f.Schema(), arrivalKinds[i]); err != nil {
			return 0, err
		}
	}
	tick := columns[timeColumn].tick()
	if tick == 0 {
		return 0, errors.New("its column time must hold timestamps")
	}
	row := int64(0)
	for _, group := range f.RowGroups() {
		for i := range columns {
			columns[i].start(group)
		}
		for range group.NumRows() {
			row++
			a, err := nextArrival(&columns, tick)
			if err != nil {
				return 0, fmt.Errorf("row %d: %w", row, err)
			}
			use(a)
		}
	}
	count, _ := f.Lookup(droppedKey)
	dropped, _ = strconv.ParseUint(count, 10, 64) // 0 if there is none
	return dropped, nil
}

// The columns that an Arrival is read from.
const (
	timeColumn = iota
	modelColumn
	deadlineColumn
	sizeColumn
	shareColumn
	arrivalColumns
)

var arrivalKinds = [arrivalColumns]columnKind{
	timeColumn:     {"time", "timestamps", []parquet.Kind{parquet.Int64}},
	modelColumn:    {"model", "text", []parquet.Kind{parquet.ByteArray}},
	deadlineColumn: {"deadline_us", "integers", []parquet.Kind{parquet.Int32, parquet.Int64}},
	sizeColumn:     {"size", "integers", []parquet.Kind{parquet.Int32, parquet.Int64}},
	shareColumn:    {"sample_share", "floating-point numbers", []parquet.Kind{parquet.Float, parquet.Double}},
}

// leastShare keeps the sum of the rows' queries finite.
const leastShare = 1e-12

func nextArrival(columns *[arrivalColumns]column, tick time.Duration) (a Arrival, err error) {
	var v [arrivalColumns]parquet.Value
	for i := range columns {
		v[i], err = columns[i].next()
		if err != nil {
			return a, fmt.Errorf("its column %s is damaged: %w", columns[i].name, err)
		} else if v[i].IsNull() && i != modelColumn {
			return a, fmt.Errorf("%s is null", columns[i].name)
		}
	}
	ticks, perSecond := v[timeColumn].Int64(), int64(time.Second/tick)
	deadline, size, share := integer(v[deadlineColumn]), integer(v[sizeColumn]), v[shareColumn].Double()
	if v[shareColumn].Kind() == parquet.Float {
		share = float64(v[shareColumn].Float())
	}
	a = Arrival{
		Time: time.Unix(ticks/perSecond, ticks%perSecond*int64(tick)), Model: string(v[modelColumn].ByteArray()),
		Deadline: time.Duration(deadline) * time.Microsecond, Size: int(size), Queries: 1 / share,
	}
	const lastSecond = 1 << 33 // in 2242, so that any two times are a Duration apart
	switch {
	case ticks < 0 || ticks/perSecond > lastSecond:
		return a, fmt.Errorf("its time is %d seconds after 1970", ticks/perSecond)
	case deadline < wire.MinDeadline.Microseconds() || deadline > wire.MaxDeadline.Microseconds():
		return a, fmt.Errorf("deadline_us is %d, and a deadline is from %v to %v", deadline, wire.MinDeadline, wire.MaxDeadline)
	case size < 0 || size > wire.MaxProducts:
		return a, fmt.Errorf("size is %d, and a query has up to %d products", size, wire.MaxProducts)
	case !(share >= leastShare && share <= 1):
		return a, fmt.Errorf("sample_share is %v, and must be from %v to 1", share, leastShare)
	}
	return a, nil
}

func integer(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}
