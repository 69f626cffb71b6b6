package logfile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// columnKind is what a column must be.
type columnKind struct {
	name, holds string
	kinds       []parquet.Kind
}

// column reads one column of a file, which has a value in each row. The library's reader of rows would convert a column of
// another type, and fill one that is missing with zeros.
type column struct {
	columnKind
	leaf   parquet.LeafColumn
	pages  parquet.Pages
	values []parquet.Value // the rest of a page
	page   parquet.ValueReader
	buffer [256]parquet.Value
}

func (c *column) find(schema *parquet.Schema, kind columnKind) error {
	leaf, found := schema.Lookup(kind.name)
	if !found || !leaf.Node.Leaf() {
		return fmt.Errorf("it is no prediction log, since it has no column %s of %s", kind.name, kind.holds)
	}
	t := leaf.Node.Type()
	_, isDecimal := meaning(t).(*format.DecimalType)
	if leaf.MaxRepetitionLevel > 0 || isDecimal || !slices.Contains(kind.kinds, t.Kind()) {
		return fmt.Errorf("its column %s must hold %s, and is %v", kind.name, kind.holds, t)
	}
	c.columnKind, c.leaf = kind, leaf
	return nil
}

// tick returns the unit of a column of timestamps, or else 0.
func (c *column) tick() time.Duration {
	if t, ok := meaning(c.leaf.Node.Type()).(*format.TimestampType); ok && t.Unit.Value != nil {
		return t.Unit.Value.Duration()
	}
	return 0
}

// meaning returns a column's logical type, or nil.
func meaning(t parquet.Type) format.LogicalTypeValue {
	if logical := t.LogicalType(); logical != nil {
		return logical.Value
	}
	return nil
}

func (c *column) start(group parquet.RowGroup) {
	c.pages, c.page, c.values = group.ColumnChunks()[c.leaf.ColumnIndex].Pages(), nil, nil
}

func (c *column) next() (parquet.Value, error) {
	for len(c.values) == 0 {
		if c.page == nil {
			page, err := c.pages.ReadPage()
			if err != nil {
				return parquet.Value{}, err
			}
			c.page = page.Values()
		}
		n, err := c.page.ReadValues(c.buffer[:])
		if err != nil && !errors.Is(err, io.EOF) {
			return parquet.Value{}, err
		}
		c.values = c.buffer[:n]
		if n == 0 {
			c.page = nil
		}
	}
	v := c.values[0]
	c.values = c.values[1:]
	return v, nil
}
