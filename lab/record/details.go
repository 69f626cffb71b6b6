package record

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// A chunk of details adds to each row of the chunk that follows it. It is a chunk of its own so that rows keep the layout
// which readers of earlier records know.
const detailBytes = 6

// nameList numbers the names that one chunk's rows use.
type nameList struct {
	names []string
	index map[string]uint16
}

func (l *nameList) number(name string) uint16 {
	i, ok := l.index[name]
	if !ok {
		i = uint16(len(l.names))
		l.index[name] = i
		l.names = append(l.names, name)
	}
	return i
}

// take returns the list as a line of JSON, and empties it.
func (l *nameList) take() []byte {
	line, _ := json.Marshal(l.names) // strings always marshal
	l.names = l.names[:0]
	clear(l.index)
	return append(line, '\n')
}

// cutNames splits a chunk into its list of names and its rows, which each have so many bytes.
func cutNames(body []byte, size int) (names []string, rows []byte, err error) {
	line, rows, _ := bytes.Cut(body, []byte{'\n'})
	if err := json.Unmarshal(line, &names); err != nil {
		return nil, nil, fmt.Errorf("its list of names: %w", err)
	}
	if len(rows)%size != 0 {
		return nil, nil, fmt.Errorf("%d bytes are not a whole number of rows", len(rows))
	}
	return names, rows, nil
}

func (q *Query) appendDetail(b []byte, scoredBy uint16) []byte {
	b = le.AppendUint16(b, q.Model)
	b = le.AppendUint16(b, scoredBy)
	return le.AppendUint16(b, q.Unscored)
}

// details reads a chunk of details, one row at a time. Its zero value is for rows that have none.
type details struct {
	versions []string
	rows     []byte
}

// readDetails checks a chunk's details, which are nil in a record of release 0.4.0 or earlier, against its number of rows.
func readDetails(body []byte, rows int) (d details, err error) {
	if body == nil {
		return d, nil
	}
	d.versions, d.rows, err = cutNames(body, detailBytes)
	if err == nil && len(d.rows) != rows*detailBytes {
		err = fmt.Errorf("it has %d rows, and the chunk before it has details for %d", rows, len(d.rows)/detailBytes)
	}
	return d, err
}

// addTo gives a row the next details, and reports whether they are well formed.
func (d *details) addTo(q *Query) bool {
	if len(d.rows) == 0 {
		return true
	}
	version := int(le.Uint16(d.rows[2:]))
	if version >= len(d.versions) {
		return false
	}
	q.Model, q.ScoredBy, q.Unscored = le.Uint16(d.rows), d.versions[version], le.Uint16(d.rows[4:])
	d.rows = d.rows[detailBytes:]
	return true
}
