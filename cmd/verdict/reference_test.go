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
The subcommands of ` + "`bench`" + ` are left out: see their own help, and [the benchmarks](../compare/README.md).

Every command that connects to a cluster has these *connection flags*, except that the proxy has no ` + "`--json`" + `.
A command lists ` + "`--timeout`" + ` again only if its default is different.

`

// connectionFlags matches the lines of help for the flags that say how to reach a cluster. The reference gives them once.
var connectionFlags = regexp.MustCompile(`(?m)^ +--((addr|tls-ca|user|secret-file) .*\(or \$VERDICT_.*|json +print JSON|timeout duration +how long to wait for each answer \(default 10s\))\n`)

func helpText(cmd *cobra.Command) string {
	var help strings.Builder
	cmd.SetOut(&help)
	cmd.Help()
	return help.String()
}

// withoutConnectionFlags puts one line in the place of those flags, if help is that of a command that connects to a cluster.
func withoutConnectionFlags(help string) string {
	if !strings.Contains(help, "(or $VERDICT_ADDR)") {
		return help
	}
	return connectionFlags.ReplaceAllStringFunc(help, func(line string) string {
		if strings.Contains(line, "--addr") {
			return "      (the connection flags)\n"
		}
		return ""
	})
}

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/commands.md"
	var flags string
	var index, pages strings.Builder
	var document func(*cobra.Command)
	document = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if !cmd.IsAvailableCommand() {
				continue
			}
			name := strings.TrimPrefix(cmd.CommandPath(), "verdict ")
			fmt.Fprintf(&index, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), cmd.Short)
			help := helpText(cmd)
			fmt.Fprintf(&pages, "\n## %s\n\n```text\n%s```\n", name, withoutConnectionFlags(help))
			if name == "status" {
				flags = strings.Join(connectionFlags.FindAllString(help, -1), "")
			}
			if name != "bench" { // its subcommands are for those who develop Verdict
				document(cmd)
			}
		}
	}
	document(root)
	want := referenceHead + flags + "\n| Command | |\n|---|---|\n" + index.String() + pages.String()

	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("docs/commands.md is out of date (%v); run: go test ./cmd/verdict -update", err)
	}
}
