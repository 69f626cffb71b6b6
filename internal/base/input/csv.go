package input

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Row is the wanted cells of one line of a CSV file: a whole number, and any number.
type Row [2]Value

var (
	// dataLine finds the separator: what ends the first cell of the first line that starts with a number.
	dataLine = regexp.MustCompile(`(?m)^ *(?:"[0-9][^"\n]*"|[0-9][0-9.\p{Zs}]*) *([,;\t|]) *"?[-+.0-9]`)
	// labelledLine finds it where no line does: it is what comes between the labels and a number.
	labelledLine = regexp.MustCompile(`(?m)^(?:(?:"[^"\n]*"|[^#"\n,;\t|]*)([,;\t|]))+? *"?[0-9][0-9.]*"? *[,;\t|]`)
	// errorCell is what a spreadsheet writes for a formula that failed. At the start of a line it would pass for a comment.
	errorCell = regexp.MustCompile(`(?m)^(#N/A|#[A-Z/0]+[!?])([,;\t|])`)
	// numberLike is a number in any spelling.
	numberLike = regexp.MustCompile(`^[-+]?[.,]?[0-9][0-9.,_\p{Zs}]*([eE][-+]?[0-9]+)? *%?$`)
	// grouped is a number whose one mark may group thousands or start a fraction.
	grouped = regexp.MustCompile(`^[1-9][0-9]{0,2}[.,][0-9]{3}$`)
	// thousands is a number with commas that can only group thousands, where the decimal mark is a point.
	thousands = regexp.MustCompile(`^[1-9][0-9]{0,2}(,[0-9]{3})+(\.[0-9]*)?$`)
	// spaced is a number with its thousands set apart.
	spaced = regexp.MustCompile(`^[1-9][0-9]{0,2}(\p{Zs}[0-9]{3})+([.,][0-9]*)?$`)
)

// maxColumns is far above what any table here has, and keeps the search of its header cheap.
const maxColumns = 1000

// record is one line of a table, with its cells trimmed.
type record struct {
	line  int
	cells []string
}

func (r record) cell(i int) string {
	if i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

func (r record) numbers() (n int) {
	for _, cell := range r.cells {
		if numberLike.MatchString(cell) {
			n++
		}
	}
	return n
}

func (r record) hasDecimalComma() bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool {
		return strings.Contains(cell, ",") && numberLike.MatchString(cell) && !thousands.MatchString(strings.TrimRight(cell, " %"))
	})
}

// isData tells a table's first row from a title or a header. One number is enough, so that a typo isn't skipped.
func (r record) isData() bool {
	return r.numbers() >= 2 || numberLike.MatchString(r.cell(0)) || numberLike.MatchString(r.cell(1))
}

// table is a CSV file without its titles, comments and empty rows.
type table struct {
	header     []string // nil if there is none
	headerLine int
	// decimalCommas says that a comma in a number can't be taken to group thousands.
	decimalCommas bool
	rows          []record
	numeric       [maxColumns]bool // whether any row has a number in the column
}

// ReadCSV calls read on each row's cells in the two wanted columns, and returns the first failure that it met.
func ReadCSV(f File, want [2]Column, read func(Row)) error {
	t, err := readTable(f, want)
	if err != nil {
		return err
	}
	doc := &document{file: f}
	if len(t.rows) == 0 {
		doc.failf(1, "found no rows with %s and %s", want[0].Name, want[1].Name)
		return doc.err
	}
	columns, err := t.findColumns(want)
	if err != nil {
		doc.failf(max(t.headerLine, 1), "%w", err)
	}
	t.decimalCommas = t.decimalCommas || slices.ContainsFunc(t.rows, record.hasDecimalComma)
	var rows []Row
	for i := 0; i < len(t.rows) && doc.err == nil; i++ {
		r := t.rows[i]
		// An unquoted 1,000 or 0,25 would otherwise be read as two cells.
		switch width := len(t.header); {
		case width > 0 && len(r.cells) > width && strings.Join(r.cells[width:], "") != "":
			doc.failf(r.line, "the row has %d cells and the header has %d; write numbers without commas", len(r.cells), width)
		case width == 0 && r.differsInNumbers(t.rows[0]):
			doc.failf(r.line, "the row has %d numbers and the first has %d; write numbers without commas", r.numbers(), t.rows[0].numbers())
		}
		if label, is := t.isLabelledTotal(r, columns); is {
			doc.failf(r.line, "the row has %.40q, and looks like a total or a note; remove it", label)
		}
		rows = append(rows, Row{
			doc.cell(r.cell(columns[0]), r.line, want[0].Name, t.decimalCommas, true),
			doc.cell(r.cell(columns[1]), r.line, want[1].Name, t.decimalCommas, false),
		})
		read(rows[i])
	}
	if doc.err == nil {
		t.checkSums(rows, columns[1], want[1])
	}
	return doc.err
}

func (r record) differsInNumbers(first record) bool {
	return len(r.cells) != len(first.cells) && r.numbers() != first.numbers() && r.numbers() >= 2
}

func readTable(f File, want [2]Column) (*table, error) {
	text, err := f.Text()
	if err != nil {
		return nil, err
	}
	r := csv.NewReader(strings.NewReader(errorCell.ReplaceAllString(text, `"$1"$2`)))
	r.FieldsPerRecord, r.Comment = -1, '#'
	if m := dataLine.FindStringSubmatch(text); m != nil {
		r.Comma = rune(m[1][0])
	} else if m := labelledLine.FindStringSubmatch(text); m != nil {
		r.Comma = rune(m[1][0])
	}
	r.TrimLeadingSpace = r.Comma != '\t'

	t := &table{decimalCommas: r.Comma != ','}
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			t.findCommentedHeader(text, string(r.Comma), want)
			return t, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", f, err)
		}
		line, _ := r.FieldPos(0)
		if len(cells) > maxColumns {
			return nil, fmt.Errorf("%s:%d: a row may have %d cells, and this one has %d", f, line, maxColumns, len(cells))
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		t.add(record{line, cells}, want)
	}
}

// findCommentedHeader finds a header that starts with #, as NumPy writes one, and as a column of row numbers is named.
func (t *table) findCommentedHeader(text, separator string, want [2]Column) {
	if t.header != nil || len(t.rows) == 0 {
		return
	}
	known := func(cell string) bool { return want[0].isDescribed(cell) || want[1].isDescribed(cell) }
	for i, line := range strings.SplitN(text, "\n", t.rows[0].line)[:t.rows[0].line-1] {
		cells := strings.SplitN(line, separator, maxColumns)
		for k := range cells {
			cells[k] = strings.Trim(cells[k], `#" `)
		}
		if len(cells) == len(t.rows[0].cells) && slices.ContainsFunc(cells, known) && strings.HasPrefix(line, "#") {
			t.header, t.headerLine = cells, i+1
		}
	}
}

// add takes the next line. The header is the last one before the data that shows the wanted columns, or else the
// last with a heading beyond the first column.
func (t *table) add(r record, want [2]Column) {
	names := func(cells []string) bool {
		return slices.ContainsFunc(cells, want[0].isNamed) || slices.ContainsFunc(cells, want[1].isNamed) || describesBoth(cells, want)
	}
	filled := len(slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" }))
	mayBeHeader := func() bool { return filled >= 2 || (r.cell(0) == "" && t.header == nil) }
	fitsHeader := func() bool { return r.numbers() > 0 && describesBoth(t.header, want) }
	switch {
	case filled == 0:
	case len(t.rows) > 0 || r.isData() || fitsHeader():
		t.rows = append(t.rows, r)
		for i, cell := range r.cells {
			t.numeric[i] = t.numeric[i] || numberLike.MatchString(cell)
		}
	case mayBeHeader() && (names(r.cells) || !names(t.header)):
		t.header, t.headerLine = r.cells, r.line
	}
}

// cell returns one cell, with a number as spreadsheets write it turned into a plain one. Where a whole number is
// wanted, a point may group thousands whatever the separator.
func (d *document) cell(text string, line int, name string, decimalCommas, whole bool) Value {
	v := Value{d, &tree{line: line}, name}
	if text == "" {
		return v
	}
	number, percent := strings.CutSuffix(text, "%")
	number = strings.TrimSpace(number)
	switch {
	case spaced.MatchString(number):
		number = strings.Replace(strings.Join(strings.Fields(number), ""), ",", ".", 1)
	case !decimalCommas && thousands.MatchString(number):
		number = strings.ReplaceAll(number, ",", "")
	case grouped.MatchString(number) && (decimalCommas || whole):
		v.Failf("%q may have a thousands mark or a decimal one; write it without grouping, and not with three decimals", text)
	default:
		number = strings.Replace(number, ",", ".", 1)
	}
	if x, err := strconv.ParseFloat(number, 64); err == nil && percent {
		text = plain(x / 100)
	} else if err == nil {
		text = number
	}
	v.tree.kind, v.tree.text = scalar, text
	return v
}
