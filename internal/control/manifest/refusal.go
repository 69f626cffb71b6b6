package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const changedSince = "someone has changed it since"

// Refuse turns the change of a field, or of one around it, into a refusal, unless overwrite names the field. It does nothing if the field doesn't change.
func (r *Report) Refuse(path []string, why string, overwrite []string) {
	i := slices.IndexFunc(r.Changed, func(d Difference) bool { return Covers([]string{d.Field}, path...) })
	if i < 0 || Covers(overwrite, path...) {
		return
	}
	r.Changed[i].Why = why
	r.Refused = append(r.Refused, r.Changed[i])
	r.Changed = slices.Delete(r.Changed, i, i+1)
}

// Explain names the first refused fields with their three values, and says what to do.
func (r *Report) Explain() string {
	const most = 20
	var b strings.Builder
	for _, d := range r.Refused[:min(most, len(r.Refused))] {
		d = d.Brief()
		fmt.Fprintf(&b, "  %s: the last file had %s, the cluster has %s, and this file has %s: %s\n", d.Field, d.Last, d.Live, d.File, d.Why)
	}
	if len(r.Refused) > most {
		fmt.Fprintf(&b, "  and %d more, which 'larkspur diff' lists\n", len(r.Refused)-most)
	}
	fmt.Fprintf(&b, "To keep the cluster's value, put it in the file: 'larkspur export' prints it. To replace it, name the field, as in --overwrite %s",
		r.Refused[0].Field)
	return b.String()
}

// Brief returns the difference with values that fit on a line. Long ones are cut to where the cluster and the file part.
func (d Difference) Brief() Difference {
	const longest, lead = 60, 15
	live, file := []rune(d.Live), []rune(d.File)
	common := 0
	for common < min(len(live), len(file)) && live[common] == file[common] {
		common++
	}
	for _, value := range []*string{&d.Last, &d.Live, &d.File} {
		text := []rune(cmp.Or(*value, "nothing"))
		if len(text) > longest && common > lead && common <= len(text) {
			text = append([]rune("..."), text[common-lead:]...)
		}
		if len(text) > longest {
			text = append(text[:longest], []rune("...")...)
		}
		*value = string(text)
	}
	return d
}
