package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// A setting comes from the first of these that has it: its flag, the
// environment, a file. The later ones fill in flags, so all are checked alike.

// fromEnv fills in each of the named flags that is not set from its variable:
// --tls-ca from VERDICT_TLS_CA.
func fromEnv(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		variable := variableFor(name)
		if value := os.Getenv(variable); value != "" && !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	return nil
}

func variableFor(flag string) string {
	return "VERDICT_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// othersVariable matches those that Kubernetes sets for a service named verdict, and those of the tests.
var othersVariable = regexp.MustCompile(`_PORT(_|$)|_SERVICE_HOST$|^VERDICT_(LARGE|ISOLATED|ROUGH_SECONDS)$`)

// unknownVariables lists the variables in env that look like settings, and are no flag of cmd or its subcommands.
func unknownVariables(cmd *cobra.Command, env []string) (unknown []string) {
	known := map[string]bool{}
	visitFlags(cmd, func(f *pflag.Flag) { known[variableFor(f.Name)] = true })
	for _, entry := range env {
		name, _, _ := strings.Cut(entry, "=")
		if strings.HasPrefix(strings.ToUpper(name), "VERDICT_") && !known[name] && !othersVariable.MatchString(name) {
			unknown = append(unknown, name)
		}
	}
	return unknown
}

// fromFile fills in the flags that are not set from a TOML file, whose keys are their names.
func fromFile(flags *pflag.FlagSet, path string) error {
	var settings map[string]any
	text, err := textfile.Read(path)
	if err == nil {
		err = toml.Unmarshal(text, &settings)
	}
	if err != nil {
		return fmt.Errorf("--config %s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if flags.Lookup(name) == nil || name == "config" || name == "help" {
			return fmt.Errorf("%s: there is no setting %q; the settings are the flags that --help lists", path, name)
		} else if flags.Changed(name) {
			continue
		}
		values, several := settings[name].([]any)
		if !several {
			values = []any{settings[name]}
		} else if !isList(flags.Lookup(name).Value) {
			return fmt.Errorf("%s: %s takes one value, not a list", path, name)
		}
		for _, value := range values {
			if err := flags.Set(name, fmt.Sprint(value)); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return nil
}

// fromEnvAndFile fills in all of a command's flags, among which is --config.
func fromEnvAndFile(flags *pflag.FlagSet) error {
	var names []string
	flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
	if err := fromEnv(flags, names...); err != nil {
		return err
	}
	if path, _ := flags.GetString("config"); path != "" {
		return fromFile(flags, path)
	}
	return nil
}
