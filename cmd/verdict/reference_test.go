package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

var update = flag.Bool("update", false, "rewrite docs/commands.md")

const referenceHead = `# The command line

This is what ` + "`verdict COMMAND --help`" + ` prints, and is generated from it. The commands that clients send
are in [the protocol](protocol.md). A command that fails says why and exits with status 1.

Every command that connects to a cluster has these *connection flags*:

`

// connectionFlags matches the lines of help for the flags that say how to reach a cluster. The reference gives them once.
var connectionFlags = regexp.MustCompile(`(?m)^ +--(addr|tls-ca|user|secret-file) .*\(or \$VERDICT_.*\n`)

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/commands.md"
	var index, pages strings.Builder
	var document func(*cobra.Command)
	document = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if !cmd.IsAvailableCommand() {
				continue
			}
			name := strings.TrimPrefix(cmd.CommandPath(), "verdict ")
			fmt.Fprintf(&index, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), cmd.Short)
			fmt.Fprintf(&pages, "\n## %s\n\n```text\n", name)
			cmd.SetOut(&pages)
			cmd.Help()
			pages.WriteString("```\n")
			document(cmd)
		}
	}
	document(root)
	flags := strings.Join(connectionFlags.FindAllString(pages.String(), 4), "")
	shortPages := connectionFlags.ReplaceAllStringFunc(pages.String(), func(line string) string {
		if strings.Contains(line, "--addr") {
			return "      (the connection flags)\n"
		}
		return ""
	})
	want := referenceHead + flags + "\n| Command | |\n|---|---|\n" + index.String() + shortPages

	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("docs/commands.md is out of date (%v); run: go test ./cmd/verdict -update", err)
	}
}
