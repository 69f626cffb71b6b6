package input

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Column describes one of the two columns that are wanted from a table.
type Column struct {
	Name string
	// Synonyms are words that mark the column in a header where none has its Name. They are in lower case.
	Synonyms []string
	// Qualifiers are words that may stand beside a synonym. Any other might change its meaning, as "cumulative" or "ID" does.
	Qualifiers []string
}

var word = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\pL+|[0-9]+|%`)

func (c Column) isNamed(cell string) bool { return strings.EqualFold(cell, c.Name) }

// isDescribed reports whether a heading has a synonym, and no word that isn't known.
func (c Column) isDescribed(cell string) (described bool) {
	for _, w := range word.FindAllString(cell, -1) {
		w = strings.ToLower(w)
		if slices.Contains(c.Synonyms, w) {
			described = true
		} else if !slices.Contains(c.Qualifiers, w) {
			return false
		}
	}
	return described
}

func describesBoth(header []string, want [2]Column) bool {
	has := func(c Column) bool {
		return slices.ContainsFunc(header, c.isNamed) || slices.ContainsFunc(header, c.isDescribed)
	}
	return has(want[0]) && has(want[1])
}

// findColumns returns the places of the wanted columns. A header must name or describe each of them, and a table
// without one must have no other numbers.
func (t *table) findColumns(want [2]Column) (places [2]int, err error) {
	advice := fmt.Sprintf("name the two columns %s and %s in a header", want[0].Name, want[1].Name)
	if t.header == nil {
		if t.rows[0].numbers() > 2 {
			err = fmt.Errorf("there are numbers beyond the second column, and no header to show which to read; %s", advice)
		}
		return [2]int{0, 1}, err
	}
	for role, c := range want {
		var named, described []int
		for i, cell := range t.header {
			if c.isNamed(cell) {
				named = append(named, i)
			} else if t.numeric[i] && c.isDescribed(cell) && !want[1-role].isDescribed(cell) {
				described = append(described, i)
			}
		}
		switch {
		case len(named) > 1:
			return places, fmt.Errorf("the header gives two columns one name; %s", advice)
		case len(named) == 1:
			places[role] = named[0]
		case len(described) == 1:
			places[role] = described[0]
		default:
			return places, fmt.Errorf("the header %.200q doesn't show which columns to read; %s", strings.Join(t.header, ","), advice)
		}
	}
	return places, nil
}
