package main

import (
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A strictValue reads a flag as people type it, from the command line, a variable or a file.
// It refuses a number that has two readings, and drops the spaces round the items of a list.
type strictValue struct{ pflag.Value }

var (
	thousands   = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`)
	leadingZero = regexp.MustCompile(`^[+-]?0\d`)
)

func (v strictValue) Set(text string) error {
	if isList(v) {
		items := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(", \t\r\n", r) })
		return v.Value.Set(strings.Join(items, ","))
	}
	text = strings.TrimSpace(text)
	if isInteger(v) && leadingZero.MatchString(text) {
		return errors.New("a leading zero is ambiguous, since it can mean octal; leave it out")
	}
	if err := checkSeparators(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}

// checkSeparators refuses a comma or a point that may stand for a fraction or for thousands.
func checkSeparators(text string) error {
	switch {
	case strings.Contains(text, ","):
		return errors.New("a comma in a number is ambiguous; write a fraction as 1.5, and thousands as 1500")
	case thousands.MatchString(text) && !printedByGo(text):
		return errors.New("a point before three digits is ambiguous; write thousands as 1500, and a fraction as 1.5 or in a smaller unit")
	}
	return nil
}

// printedByGo reports whether text is a duration as programs print it, such as 1.234s.
func printedByGo(text string) bool {
	d, err := time.ParseDuration(text)
	return err == nil && d.String() == text
}

func isList(v pflag.Value) bool { return v.Type() == "stringSlice" }
func isInteger(v pflag.Value) bool {
	return strings.HasPrefix(strings.TrimPrefix(v.Type(), "u"), "int")
}

func isNumber(v pflag.Value) bool {
	return isInteger(v) || v.Type() == "float64" || v.Type() == "duration" || v.Type() == "size"
}

// makeFlagsStrict wraps the numbers and lists among the flags of cmd and its subcommands.
func makeFlagsStrict(cmd *cobra.Command) {
	visitFlags(cmd, func(f *pflag.Flag) {
		if !isList(f.Value) && !isNumber(f.Value) {
			return
		}
		f.Value = strictValue{f.Value}
		if f.DefValue == "[]" || f.DefValue == "0s" { // help hides these only for pflag's own types
			f.DefValue = ""
		}
	})
}

func visitFlags(cmd *cobra.Command, visit func(*pflag.Flag)) {
	cmd.Flags().VisitAll(visit)
	for _, sub := range cmd.Commands() {
		visitFlags(sub, visit)
	}
}
