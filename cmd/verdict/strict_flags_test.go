package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

func strictFlags() *pflag.FlagSet {
	cmd := new(cobra.Command)
	f := cmd.Flags()
	f.Var(new(byteSize), "size", "")
	f.Int("count", 0, "")
	f.Float64("rate", 0, "")
	f.Duration("wait", 0, "")
	f.StringSlice("join", nil, "")
	makeFlagsStrict(cmd)
	return f
}

func TestAFlagMeansWhatWasTypedOrIsRefused(t *testing.T) {
	const refused = "ambiguous"
	for typed, want := range map[string]string{
		"size=1,5GiB": refused, "size=1,500MB": refused, "size=1.500MB": refused, "size=1.5GiB": "1.5 GiB", "size= 8 GiB ": "8.0 GiB",
		"count=010": refused, "count=1,000": refused, "count=1.000": refused, "count=0": "0", "count=1000": "1000",
		"rate=20.000": refused, "rate=0.125": "0.125", "rate=1.25": "1.25",
		"wait=1,5s": refused, "wait=1.500ms": refused, "wait=1.5s": "1.5s", "wait=1m05s": "1m5s",
		"join=a:1, b:2": "[a:1,b:2]", "join=a:1 b:2,": "[a:1,b:2]",
	} {
		name, text, _ := strings.Cut(typed, "=")
		f := strictFlags()
		err := f.Set(name, text)
		got := f.Lookup(name).Value.String()
		if err != nil && strings.Contains(err.Error(), refused) {
			got = refused
		}
		if got != want {
			t.Errorf("--%s gives %s and %v, want %s", typed, got, err, want)
		}
	}
}

func TestASettingsFileMayBeSavedByWindows(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("join = \"a:1, b:2\"\r\n")
	if err != nil {
		t.Fatal(err)
	}
	path, f := filepath.Join(t.TempDir(), "verdict.toml"), strictFlags()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := fromFile(f, path); err != nil || f.Lookup("join").Value.String() != "[a:1,b:2]" {
		t.Errorf("got %v and %v", f.Lookup("join").Value, err)
	}
}

func TestAMisspeltVariableIsNamed(t *testing.T) {
	got := unknownVariables(root, []string{
		"VERDICT_MEMORY_LIMT=1GiB", "VERDICT_MEMORY_LIMIT=1GiB", "VERDICT_SECRET_FILE=s", "HOME=/",
		"VERDICT_SERVICE_HOST=10.0.0.1", "VERDICT_PORT_7400_TCP=tcp://10.0.0.1:7400",
	})
	if !slices.Equal(got, []string{"VERDICT_MEMORY_LIMT"}) {
		t.Errorf("unknown: %v", got)
	}
}

func TestAFractionOfAByteDoesNotMeanNoLimit(t *testing.T) {
	for text, good := range map[string]bool{"0.5": false, "0": true, "0.0GiB": true, "0.5GiB": true} {
		if err := new(byteSize).Set(text); (err == nil) != good {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestConfigSetRefusesWhatAFlagWould(t *testing.T) {
	_, err := parseConfigArgs([]string{"set", "election-timeout", "1.500ms"})
	if err == nil || !strings.Contains(err.Error(), "ambiguous") {
		t.Errorf("got %v", err)
	}
}
