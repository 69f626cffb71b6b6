package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/settings"
)

func init() {
	register("apply", groupOperate, "Make the changes that a settings file has since the last one, as one version.", &applyCommand{})
	register("diff", groupOperate, "Compare a settings file with the cluster. Exits with 0 if they agree, 2 if apply would change something, "+
		"3 if apply would be refused, 4 if only commands have made them differ, 5 if the leader has rolled back a version of the file, "+
		"and 6 if machines don't run its start command.", &diffCommand{})
	register("export", groupOperate, "Print the cluster as a settings file, with no tokens.", &exportCommand{})
}

// fileFlags are what apply and diff take.
type fileFlags struct {
	File      string   `arg:"" help:"A settings file, or - for standard input."`
	Overwrite []string `placeholder:"FIELD" help:"Give this field, and all inside it, the file's value, whoever has changed it."`
}

// change reads the file and those that it names, and returns them as one text, since the controllers have none of them.
func (f *fileFlags) change() (admin.Change, error) {
	file, err := f.open()
	if err != nil {
		return admin.Change{}, err
	}
	c, err := settings.ReadManifest(file)
	if err != nil {
		return admin.Change{}, err
	}
	text, err := c.YAML()
	return admin.Change{Apply: &admin.Apply{File: text, Overwrite: f.Overwrite}}, err
}

func (f *fileFlags) open() (input.File, error) {
	if f.File != "-" {
		return input.File{}.Find(f.File, "")
	}
	const most = 2*input.MaxBytes + 4 // which is over the limit in UTF-16 too
	content, err := io.ReadAll(io.LimitReader(os.Stdin, most))
	return input.Bytes("standard input", content), err
}

type applyCommand struct {
	waitFlags
	fileFlags
}

func (c *applyCommand) Run(ctx context.Context) error {
	change, err := c.change()
	if err != nil {
		return c.print(nil, err, nil)
	}
	change.DryRun, change.BaseVersion = c.DryRun, c.BaseVersion
	err = call(&c.operatorFlags, func(a *admin.Client) (admin.Result, error) { return a.Change(ctx, change) }, showApplied)
	if refusalOf(err) != nil {
		return exitError{err, exitRefused}
	}
	if err != nil || !c.Wait || c.DryRun {
		return err
	}
	said := progress{}
	if err := c.watch(ctx, said.settled); err != nil {
		return err
	}
	return c.checkOutcome(ctx, change, said)
}

// progress has the latest description of each model's rollout.
type progress map[string]string

// settled prints how the rollouts have moved. It reports whether all have ended, and every model has machines.
func (said progress) settled(s telemetry.Status) (bool, error) {
	settled := len(s.Models) > 0 || s.RatedQPS > 0 || s.BudgetUSD == 0 // a cluster that lists no model has one all the same
	for i := range s.Models {
		m := &s.Models[i]
		moving := m.Rollout != nil && !hasEnded(m.Rollout.Phase)
		settled = settled && !moving && m.RatedQPS > 0
		if m.Rollout == nil {
			continue
		}
		line := describeRollout(m)
		if followed := moving || said[m.Name] != ""; followed && said[m.Name] != line {
			fmt.Fprintln(os.Stderr, line)
		}
		said[m.Name] = line
	}
	return settled, nil
}

// checkOutcome fails if a version that the file asks for has been rolled back, or if machines don't run its start command. A rollback
// that the file asks for is no failure.
func (c *applyCommand) checkOutcome(ctx context.Context, change admin.Change, said progress) error {
	t, err := c.target()
	if err != nil {
		return err
	}
	r, err := admin.NewClient(t).Change(ctx, admin.Change{Apply: &admin.Apply{File: change.Apply.File}, DryRun: true})
	if err != nil {
		return fmt.Errorf("the change is saved, but its outcome is unknown: %w", err)
	}
	for _, id := range r.Fields.RolledBack {
		err = errors.Join(err, fmt.Errorf("%s was rolled back (%s)", id, said[catalog.ParseModelID(id).Model]))
	}
	for _, d := range r.Fields.Pending {
		err = errors.Join(err, fmt.Errorf("%s is saved, but machines run %s. %s", d.Field, d.Live, serverAdvice))
	}
	return err
}

func showApplied(t table, r admin.Result) {
	fields := cmp.Or(r.Fields, new(manifest.Report)) // a retry of a saved apply has none
	showFields(t, fields)
	switch {
	case fields.Repeat:
		t.row("Nothing to change: this file asks for the same as the last.")
	case len(fields.Changed) == 0:
		showSaved(t, r)
	default:
		showResult(t, r)
	}
	if slices.ContainsFunc(fields.Changed, isPace) {
		t.row("\nA new canary or bake counts from the next version. 'larkspur rollout NAME/VERSION' changes a rollout that is under way.")
	}
	for _, d := range fields.Changed {
		if name, isTenant := strings.CutPrefix(d.Field, "tenants."); isTenant && d.Live == "" && name != config.DefaultTenant {
			t.row("\nTenant %s has no token yet: 'larkspur tenant token %[1]s' makes one.", name)
		}
	}
}

func isPace(d manifest.Difference) bool {
	return strings.HasPrefix(d.Field, "models.") && (strings.HasSuffix(d.Field, ".canary") || strings.HasSuffix(d.Field, ".bake"))
}

const serverAdvice = "A machine reads start, model_url and load_timeout from its own catalog, or its cloud's. " +
	"Before you change start there, read docs/apply.md: a machine with another command doesn't serve the present versions in their names."

// isOfServer reports whether a field is one that no machine takes from the controllers.
func isOfServer(d manifest.Difference) bool {
	key := d.Field[strings.LastIndex(d.Field, ".")+1:]
	return strings.Contains(d.Field, "catalog.types.") && slices.Contains([]string{"start", "model_url", "load_timeout"}, key)
}

func showFields(t table, r *manifest.Report) {
	if len(r.Changed)+len(r.Kept)+len(r.Refused)+len(r.Pending) > 0 {
		t.row("ACTION\tFIELD\tLAST FILE\tCLUSTER\tTHIS FILE")
		rows := func(action string, differences []manifest.Difference) {
			for _, d := range differences {
				d = d.Brief()
				verb := action
				if action == "change" && isOfServer(d) {
					verb = "record"
				}
				t.row("%s\t%s\t%s\t%s\t%s", verb, d.Field, d.Last, d.Live, d.File)
			}
		}
		rows("change", r.Changed)
		rows("pending", r.Pending)
		rows("keep", r.Kept)
		rows("refuse", r.Refused)
		t.row("")
	}
	if len(r.Pending) > 0 || slices.ContainsFunc(r.Changed, isOfServer) {
		t.row("%s", serverAdvice)
	}
	for _, id := range r.RolledBack {
		t.row("The file asks for %s, which has been rolled back. See 'larkspur models'.", id)
	}
}

// The exit codes of diff, beside 0 for no difference and 1 for a failure to compare. A refused apply exits like its diff.
const exitChanges, exitRefused, exitDrift, exitRolledBack, exitPending = 2, 3, 4, 5, 6

// refusalOf returns the controllers' answer if they have refused a file, and otherwise nil.
func refusalOf(err error) *admin.Error {
	if e, answered := errors.AsType[*admin.Error](err); answered && (e.Code == http.StatusConflict || e.Code == http.StatusBadRequest) {
		return e
	}
	return nil
}

// exitError ends the program with a code of its own.
type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }

type diffCommand struct {
	operatorFlags
	fileFlags
}

func (c *diffCommand) Run(ctx context.Context, cli *kong.Context) error {
	change, err := c.change()
	if err != nil {
		return c.print(nil, err, nil)
	}
	change.DryRun = true
	var fields *manifest.Report
	err = call(&c.operatorFlags, func(a *admin.Client) (admin.Result, error) {
		r, err := a.Change(ctx, change)
		fields = r.Fields
		return r, err
	}, func(t table, r admin.Result) {
		showFields(t, r.Fields)
		if len(r.Fields.Changed) > 0 {
			showResult(t, r)
		}
	})
	switch refusal := refusalOf(err); {
	case refusal != nil:
		if refusal.Fields != nil && !c.JSON {
			err = errors.Join(err, c.print(nil, nil, func(t table) { showFields(t, refusal.Fields) }))
		}
		return exitError{err, exitRefused}
	case err != nil:
		return err
	case diffExit(fields) != 0:
		cli.Exit(diffExit(fields))
	}
	return nil
}

// diffExit returns diff's exit code for a file that apply would accept.
func diffExit(r *manifest.Report) int {
	switch {
	case len(r.Changed) > 0:
		return exitChanges
	case len(r.Pending) > 0:
		return exitPending
	case len(r.Kept) > 0:
		return exitDrift
	case len(r.RolledBack) > 0:
		return exitRolledBack
	}
	return 0
}

type exportCommand struct{ operatorFlags }

func (c *exportCommand) Run(ctx context.Context) error {
	var written error
	err := call(&c.operatorFlags, func(a *admin.Client) (admin.Export, error) { return a.Export(ctx) }, func(_ table, x admin.Export) {
		_, written = fmt.Print(x.File)
	})
	return cmp.Or(err, written)
}
