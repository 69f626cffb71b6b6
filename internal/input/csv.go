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

// Row is two cells of one line of a CSV file.
type Row [2]Value

var (
	// dataLine finds the separator: what ends the first cell of the first line that starts with a number.
	dataLine = regexp.MustCompile(`(?m)^ *(?:"[0-9][^"\n]*"|[0-9][0-9.\p{Zs}]*) *([,;\t|]) *"?[-+.0-9]`)
	// grouped is a number whose one mark may group thousands or start a fraction.
	grouped = regexp.MustCompile(`^[1-9][0-9]{0,2}[.,][0-9]{3}$`)
	// thousands is a number with commas that can only group thousands, where the decimal mark is a point.
	thousands = regexp.MustCompile(`^[1-9][0-9]{0,2}(,[0-9]{3})+(\.[0-9]*)?$`)
	// spaced is a whole number with its thousands set apart.
	spaced = regexp.MustCompile(`^[1-9][0-9]{0,2}(\p{Zs}[0-9]{3})+$`)
)

// ReadCSV calls read on the rows of a table whose first two columns, or those with the given names, are numbers.
// It skips titles, the header, comments and empty rows, and returns the first failure that read met.
func ReadCSV(f File, names [2]string, read func([]Row)) error {
	text, err := f.Text()
	if err != nil {
		return err
	}
	r := csv.NewReader(strings.NewReader(text))
	r.FieldsPerRecord, r.Comment = -1, '#'
	if m := dataLine.FindStringSubmatch(text); m != nil {
		r.Comma = rune(m[1][0])
	}
	r.TrimLeadingSpace = r.Comma != '\t'

	doc := &document{file: f}
	var rows []Row
	width, columns := 0, [2]int{0, 1} // as the header says
	for doc.err == nil {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", f, err)
		}
		line, _ := r.FieldPos(0)
		if strings.TrimSpace(strings.Join(cells, "")) == "" {
			continue
		}
		row := Row{doc.cell(cells, columns[0], line, names[0], r.Comma), doc.cell(cells, columns[1], line, names[1], r.Comma)}
		if len(rows) == 0 && !row.hasNumber() {
			width, columns = len(cells), findColumns(cells, names)
			continue
		}
		// An unquoted 1,000 or 0,25 would otherwise be read as two cells.
		if width >= len(row) && len(cells) > width && strings.TrimSpace(strings.Join(cells[width:], "")) != "" {
			doc.failf(line, "the row has %d cells and the header has %d; write numbers without commas", len(cells), width)
		}
		rows = append(rows, row)
	}
	if len(rows) == 0 {
		doc.failf(1, "found no rows with %s and %s in the first two columns", names[0], names[1])
	}
	if doc.err == nil {
		read(rows)
	}
	return doc.err
}

// findColumns trusts a header that has both names. Whole-number weights in the first column would read as sizes.
func findColumns(header []string, names [2]string) (columns [2]int) {
	for i, name := range names {
		columns[i] = slices.IndexFunc(header, func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), name) })
		if columns[i] < 0 {
			return [2]int{0, 1}
		}
	}
	return columns
}

func (r Row) hasNumber() bool {
	_, first := strconv.ParseFloat(r[0].tree.text, 64)
	_, second := strconv.ParseFloat(r[1].tree.text, 64)
	return first == nil || second == nil
}

// cell returns one cell, with a number as spreadsheets write it turned into a plain one.
func (d *document) cell(cells []string, i, line int, name string, separator rune) Value {
	v := Value{d, &tree{line: line}, name}
	if i >= len(cells) || strings.TrimSpace(cells[i]) == "" {
		return v
	}
	text := strings.TrimSpace(cells[i])
	number, percent := strings.CutSuffix(text, "%")
	number = strings.TrimSpace(number)
	switch {
	case spaced.MatchString(number):
		number = strings.Join(strings.Fields(number), "")
	case separator == ',' && thousands.MatchString(number):
		number = strings.ReplaceAll(number, ",", "")
	case grouped.MatchString(number) && (separator != ',' || i == 0):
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
