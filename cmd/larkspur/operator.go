package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"larkspur/internal/base/auth"
	"larkspur/internal/control/admin"
)

// operatorFlags are the flags that every command which calls the controllers embeds.
type operatorFlags struct {
	credentialsFlag
	jsonFlag
	Admin []string `env:"LARKSPUR_ADMIN" placeholder:"ADDR" help:"The controllers' operator addresses. Default: those of the running 'larkspur up'."`
}

// target finds the cluster, and the folder of its credentials.
func (f *operatorFlags) target() (admin.Target, error) {
	t, err := admin.Discover(f.Admin)
	t.Credentials = cmp.Or(f.Credentials, t.Credentials, auth.DefaultDir())
	return t, err
}

// call makes one request of the controllers, and prints its result.
func call[T any](f *operatorFlags, request func(*admin.Client) (T, error), show func(table, T)) error {
	t, err := f.target()
	var result T
	if err == nil {
		result, err = request(admin.NewClient(t))
	}
	return f.print(result, err, func(w table) { show(w, result) })
}

type jsonFlag struct {
	JSON bool `help:"Print one JSON value."`
}

// print writes a result, or passes on the error that came instead. Under --json the error is printed as JSON too.
func (f *jsonFlag) print(result any, err error, show func(table)) error {
	switch {
	case f.JSON && err != nil:
		failure := admin.Error{Message: err.Error()}
		if refusal, ok := errors.AsType[*admin.Error](err); ok {
			failure.Code, failure.Fields, failure.Result = refusal.Code, refusal.Fields, refusal.Result
		}
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(failure))
	case f.JSON:
		return json.NewEncoder(os.Stdout).Encode(result)
	case err != nil:
		return err
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	show(table{w})
	return w.Flush()
}

// table lines up the tab-separated columns of neighbouring rows.
type table struct{ w io.Writer }

// row writes a line. Control characters in its text arguments, which may come from any node, never reach the terminal.
func (t table) row(format string, args ...any) {
	for i, arg := range args {
		if s, ok := arg.(string); ok && strings.ContainsFunc(s, unicode.IsControl) {
			args[i] = strconv.Quote(s)
		}
	}
	_, _ = fmt.Fprintf(t.w, format+"\n", args...) // Flush reports a failure
}
