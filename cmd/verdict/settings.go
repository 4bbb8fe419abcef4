package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

// A setting comes from the first of these that has it: its flag, the
// environment, a file. The later ones fill in flags, so all are checked alike.

// fromEnv fills in each of the named flags that is not set from its variable:
// --tls-ca from VERDICT_TLS_CA.
func fromEnv(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		variable := "VERDICT_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	return nil
}

// fromFile fills in the flags that are not set from a TOML file, whose keys are their names.
func fromFile(flags *pflag.FlagSet, path string) error {
	var settings map[string]any
	if _, err := toml.DecodeFile(path, &settings); err != nil {
		return fmt.Errorf("--config %s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if flags.Lookup(name) == nil || name == "config" || name == "help" {
			return fmt.Errorf("%s: there is no setting %q; the settings are the flags that --help lists", path, name)
		} else if flags.Changed(name) {
			continue
		}
		values, isList := settings[name].([]any)
		if !isList {
			values = []any{settings[name]}
		} else if _, takesList := flags.Lookup(name).Value.(pflag.SliceValue); !takesList {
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
