package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"

	"larkspur/lab/cost"
)

// row is what all the loops of one kind did in an average second of a run.
type row struct {
	run             run
	loop            cost.Loop
	offered, inTime float64
	hostCores       float64 // that all processes kept busy
	// cores is the CPU time of the loops' processes. For a gateway it is the time in its turns, which the dispatcher's includes.
	cores float64
	work  cost.Work
}

func header() []string {
	names := []string{"run", "loop", "offered", "in_time", "host_cores", "cores"}
	for item := range cost.Items {
		names = append(names, item.String())
	}
	return names
}

// numbers returns the places of the fields after the first two.
func (r *row) numbers() []*float64 {
	places := []*float64{&r.offered, &r.inTime, &r.hostCores, &r.cores}
	for i := range r.work {
		places = append(places, &r.work[i])
	}
	return places
}

func (r *row) fields() []string {
	fields := []string{r.run.name, string(r.loop)}
	for _, x := range r.numbers() {
		fields = append(fields, strconv.FormatFloat(rounded(*x), 'f', -1, 64))
	}
	return fields
}

// rounded keeps three significant digits.
func rounded(x float64) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64) // it reads its own output
	return x
}

// readRows reads what measure has printed. Lines that start with # are comments.
func readRows(path string) (rows []row, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.Comment, reader.FieldsPerRecord = '#', len(header())
	records, err := reader.ReadAll()
	if err != nil || len(records) < 2 || !slices.Equal(records[0], header()) {
		return nil, errors.Join(fmt.Errorf("%s must have the header %v, and rows under it", path, header()), err)
	}
	for i, fields := range records[1:] {
		r, err := parseRow(fields)
		followsDispatcher := i > 0 && rows[i-1].run == r.run && rows[i-1].loop == cost.Dispatcher
		if err == nil && r.loop == cost.Gateway && !followsDispatcher {
			err = errors.New("a gateway's row must follow its dispatcher's")
		}
		if err != nil {
			return nil, fmt.Errorf("%s, row %d: %w", path, i+1, err)
		}
		rows = append(rows, r)
	}
	return rows, nil
}

func parseRow(fields []string) (r row, err error) {
	r.loop = cost.Loop(fields[1])
	if terms[fields[1]] == nil {
		return r, fmt.Errorf("%q is no kind of loop", r.loop)
	}
	for i, x := range r.numbers() {
		*x, err = strconv.ParseFloat(fields[2+i], 64)
		if err != nil || *x < 0 || math.IsNaN(*x) || math.IsInf(*x, 0) {
			return r, fmt.Errorf("%s must be a number from 0 up, and is %q", header()[2+i], fields[2+i])
		}
	}
	if r.cores == 0 {
		return r, errors.New("cores must be above 0")
	}
	r.run, err = runNamed(fields[0])
	return r, err
}
