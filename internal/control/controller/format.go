package controller

import (
	"cmp"
	_ "embed" // for released
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"larkspur/internal/control/plan"
)

// A build drops the fields that it doesn't know when it saves the settings again, so no field may be saved before every
// controller knows it. The state therefore has a format, which only rises, and which every change and snapshot carries. A build
// refuses a later format than its own. The leader raises it once every controller has said that it reads the latest. Until
// then it refuses an edit that needs a later one, and leaves such fields out of its own changes.
//
// A version's hash covers the bytes of its change as they were first encoded, and those are never encoded again. So a
// field can be added without touching any earlier version's hash.
const (
	// format is the lowest that is written. Format 1 lacks only fields that may be left out.
	format = 2
	// modelsFormat was written by the same release as format 3, so a state is never left at 3.
	modelsFormat = 4
	latestFormat = 5
)

// Upgraded reports whether the latest format may be saved. If not, fields that released.txt lacks are left out of what the
// leader saves, and no stored value may take a meaning that an earlier release doesn't give it.
func (c *Config) Upgraded() bool { return c.format >= latestFormat }

//go:embed released.txt
var released string

// formatOf gives the first format with each field that has been released, by a path such as ".settings.budget".
var formatOf = sync.OnceValue(func() map[string]int {
	formats := map[string]int{}
	for line := range strings.Lines(released) {
		words := strings.Fields(line)
		if n, err := strconv.Atoi(words[0]); err == nil {
			for _, field := range words[2:] {
				formats[strings.TrimSuffix(words[1], ".")+"."+field] = n
			}
		}
	}
	return formats
})

// within returns a copy of a change or a snapshot that has only the fields of a format, and names the others that were set.
func within[T any](whole *T, limit int) (part *T, dropped []string) {
	if limit >= latestFormat {
		return whole, nil
	}
	part = new(T)
	if err := json.Unmarshal(encode(whole), part); err != nil {
		panic(fmt.Sprintf("copying the configuration: %v", err)) // as in encode
	}
	drop(reflect.ValueOf(part), "", limit, &dropped)
	slices.Sort(dropped)
	return part, slices.Compact(dropped)
}

func drop(v reflect.Value, path string, limit int, dropped *[]string) {
	switch v.Kind() {
	case reflect.Pointer:
		drop(v.Elem(), path, limit, dropped)
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			drop(v.Index(i), path, limit, dropped)
		}
	case reflect.Map:
		for _, key := range v.MapKeys() {
			value := reflect.New(v.Type().Elem()).Elem()
			value.Set(v.MapIndex(key))
			drop(value, path, limit, dropped)
			v.SetMapIndex(key, value)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f := v.Type().Field(i)
			name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
			switch field := path + "." + cmp.Or(name, f.Name); {
			case f.Anonymous && name == "", field == ".config": // a snapshot's config has a change's paths
				drop(v.Field(i), path, limit, dropped)
			case v.Field(i).IsZero() || !f.IsExported():
			case cmp.Or(formatOf()[field], latestFormat) > limit:
				v.Field(i).SetZero()
				*dropped = append(*dropped, field[1:])
			default:
				drop(v.Field(i), field, limit, dropped)
			}
		}
	default:
	}
}

// raiseFormat notes the format of a change or a snapshot that has been read. One release marked most of its own fields
// as format 2, so the fields count as well as the mark.
func raiseFormat[T any](c *Config, read *T, marked int) {
	c.format = max(c.format, marked, format)
	if c.format >= modelsFormat {
		return
	}
	if _, later := within(read, format); c.format > format || len(later) > 0 {
		c.format = modelsFormat
	}
}

// upgrade saves the latest format if every controller reads it, and reports whether that takes this round.
func (l *leader) upgrade(d *draft) bool {
	if l.state.Upgraded() || l.member.AllRead() < latestFormat {
		return false
	}
	l.name(d)
	if l.doubts && !l.account.counted() {
		d.change.Doubted = new(d.change.Epoch)
	}
	d.note("every controller reads format %d", latestFormat)
	l.busy = true
	l.save(d.finish(), nil, plan.Plan{})
	return true
}

// checkFormat refuses an operator's edit whose settings some controller would drop, or not rent by.
func (l *leader) checkFormat(d *draft) error {
	if _, dropped := within(&change{Settings: d.change.Settings}, d.change.Format); len(dropped) > 0 {
		return fmt.Errorf("an earlier release would lose %s. Send it again once every controller is running this release",
			strings.Join(dropped, ", "))
	}
	if d.base.Upgraded() {
		return nil
	}
	next, was := &d.settings().Catalog, &d.base.Settings.Catalog
	for _, name := range l.differsFromFile(next) {
		if old := cmp.Or(was.Type(name), was.Type(plainType(name))); old == nil || !sameOffer(old, next.Type(name)) {
			return fmt.Errorf("an earlier release would rent %s as its settings file says. Send it again once every controller is running this release", name)
		}
	}
	return nil
}

// holdBack returns what every controller can store of a change, and whether there is any point in saving that.
func (c *Config) holdBack(whole *change) (ch *change, worthSaving bool) {
	ch, dropped := within(whole, whole.Format)
	if len(dropped) == 0 {
		return whole, true
	}
	members := c.Membership
	members.Version = 0
	return ch, differs(ch.Settings, c.Settings) || differs(ch.Rating, c.Rating) || differs(ch.Cutoff, c.Cutoff) ||
		differs(ch.Membership, members) || len(ch.Remove)+len(ch.Requests)+len(ch.Settled) > 0 ||
		slices.ContainsFunc(ch.Put, func(m Machine) bool { return differs(&m, c.machines[m.Name]) })
}

func differs[T any](next *T, saved T) bool {
	return next != nil && !slices.Equal(encode(next), encode(saved))
}

func encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encoding the configuration: %v", err)) // settings are checked before they get here
	}
	return b
}

// decode reads data into v, whose format field is got.
func decode(data []byte, v any, got *int) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("reading the saved configuration: %w", err)
	}
	if *got < 1 || *got > latestFormat {
		return fmt.Errorf("the saved configuration has format %d, and this build reads up to %d", *got, latestFormat)
	}
	return nil
}
