package input

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	totalLabel = regexp.MustCompile(`(?i)^all\b|\b((sub|grand)?totals?|sum|overall|average|mean)\b`)
	percentage = regexp.MustCompile(`(?i)percent|pct|%`)
)

// shareRounding is the most by which a share is rounded: to a whole percent.
const shareRounding = 0.005

// isLabelledTotal goes by the cells that aren't read: a total is named so, or has no ID where the first row has one.
func (t *table) isLabelledTotal(r record, columns [2]int) (label string, is bool) {
	for i, cell := range r.cells {
		named := totalLabel.MatchString(strings.Join(word.FindAllString(cell, -1), " "))
		// A word that the first and the last row share, as in a column of sources, marks no total.
		shared := len(t.rows) > 1 && t.rows[0].cell(i) == cell && cell == t.rows[len(t.rows)-1].cell(i)
		if !slices.Contains(columns[:], i) && named && !shared {
			return cell, true
		}
	}
	return r.cell(0), !slices.Contains(columns[:], 0) && numberLike.MatchString(t.rows[0].cell(0)) && !strings.ContainsAny(r.cell(0), "0123456789")
}

// checkSums goes by the numbers, which show a total in any language, or with no label.
func (t *table) checkSums(rows []Row, weights int, want Column) {
	values, percents := make([][2]float64, len(rows)), false
	for i, r := range rows {
		for k, v := range r {
			values[i][k], _ = strconv.ParseFloat(v.tree.text, 64) // the reader has refused what isn't a number
		}
		percents = percents || strings.HasSuffix(t.rows[i].cell(weights), "%")
	}
	for i, r := range rows {
		if percents && values[i][1] > 1 && !strings.HasSuffix(t.rows[i].cell(weights), "%") {
			r[1].Failf("%s has no %% sign, and other rows do; write them all alike", r[1].tree.text)
		}
	}
	const advice = "the row looks like the total of the others; remove it, or if it is not, move it between them"
	last := len(rows) - 1
	if sumsUp(values[last], values[:last]) {
		rows[last][1].Failf(advice)
	} else if sumsUp(values[0], values[1:]) {
		rows[0][1].Failf(advice)
	}
	if t.header == nil || want.isNamed(t.header[weights]) {
		return
	}
	end, whole, sum := values[last][1], 1.0, 0.0
	if end > 2 && percentage.MatchString(t.header[weights]) {
		whole = 100
	}
	for _, v := range values {
		sum += v[1]
	}
	rises := values[0][1] < end && slices.IsSortedFunc(values, func(a, b [2]float64) int { return cmp.Compare(a[1], b[1]) })
	endsAtWhole := end == whole || (math.Abs(end-whole) <= shareRounding*whole && sum > (1+2*shareRounding)*whole)
	if rises && values[0][1] > 0 && endsAtWhole {
		rows[last][1].Failf("the column %.40q rises to 100%%, and looks like running totals; give each row's own, in a column named %s", t.header[weights], want.Name)
	}
}

// sumsUp reports whether a row has the others' total weight, with the sum, a mean or the largest of their sizes.
func sumsUp(row [2]float64, others [][2]float64) bool {
	rounding := 0.001
	if row[1] == 1 || row[1] == 100 {
		rounding = min(shareRounding*float64(len(others)), 0.05)
	}
	var size, largest, weight, product float64
	for _, o := range others {
		size, largest, weight, product = size+o[0], max(largest, o[0]), weight+o[1], product+o[0]*o[1]
	}
	near := func(x float64) bool { return math.Abs(x-row[0]) <= 0.5 }
	sumsWeights := len(others) > 1 && weight > 0 && math.Abs(row[1]-weight) <= rounding*weight
	return sumsWeights && slices.ContainsFunc([]float64{size, largest, size / float64(len(others)), product / weight, product}, near)
}
