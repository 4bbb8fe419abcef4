package e2e

import (
	"regexp"
	"strings"
	"testing"
)

// The guide's blocks of one language are a program, whose comments say what it prints.
func TestTheGuidesPrograms(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	proxy := startSidecar(t, c)
	guide := strings.NewReplacer("127.0.0.1:6400", proxy.addr, "127.0.0.1:7400", c.Addrs()[0]).Replace(textOf(t, "../docs/gateways.md"))
	for language, command := range map[string]func(t *testing.T, source string) []string{
		"python": func(t *testing.T, source string) []string { return inPython(t, tempFile(t, "guide.py", source)) },
		"js":     func(t *testing.T, source string) []string { return inNode(t, tempFile(t, "guide.mjs", source)) },
		"java": func(t *testing.T, source string) []string {
			return inJava(t, tempFile(t, "Guide.java", "import com.tallyhoe.verdict.*; import java.util.*; class Guide { public static void main(String[] args) {\n"+source+"}}"))
		},
		"go": func(t *testing.T, source string) []string {
			return []string{"go", "run", tempFile(t, "guide.go", `package main
import ("context"; "fmt"; "log"; "time"; "github.com/redis/go-redis/v9"; "github.com/tallyhoe/verdict/client"; "github.com/tallyhoe/verdict/clients/goredis")
func main() { ctx := context.Background()
`+source+"}")}
		},
	} {
		t.Run(language, func(t *testing.T) {
			source := joinMatches("(?s)```"+language+"\n(.*?)```", guide)
			argv, want := command(t, source), joinMatches(" prints: (.*\n)", source)
			same(t, want != "", true)
			same(t, output(t, "", argv[0], argv[1:]...), want)
		})
	}
}

func joinMatches(pattern, text string) (all string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all += match[1]
	}
	return all
}
