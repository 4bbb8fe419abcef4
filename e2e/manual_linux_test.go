package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestTheTutorialsCommands(t *testing.T) {
	followPages(t, "redis-cli", "tutorial.md")
}

func TestTheOperatorsCommands(t *testing.T) {
	mark.Large(t)
	followPages(t, "curl", "operations.md", "lost-majority.md")
}

func TestTheOperatorsCommandsForAShow(t *testing.T) {
	mark.Large(t)
	followPages(t, "grep", "shows.md")
}

var (
	failingCommand = regexp.MustCompile(`(?m)^(.*)# exits with (\d+)$`)
	shownOutput    = regexp.MustCompile(`(?m)^ *#> (.*)$`)
)

// followPages runs the pages' sh blocks as one script. Each command must succeed, or exit as its comment says.
// The output must have the text of each "#>" line, in order; "…" stands for any text.
// The script has a network of its own, so the pages' ports are free, and all that it starts ends with it.
func followPages(t *testing.T, tool string, pages ...string) {
	isolated := []string{"--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec"}
	if os.Getuid() != 0 {
		isolated = append([]string{"--map-root-user"}, isolated...)
	}
	const setUp = "ip link set lo up\n"
	if out, err := exec.Command("unshare", append(isolated, setUp+"type "+tool)...).CombinedOutput(); err != nil {
		t.Skipf("this needs bash, iproute2, %s, and root or user namespaces: %v\n%s", tool, err, out)
	}

	script := setUp + `trap 'echo "failed: $BASH_COMMAND"' ERR` + "\n"
	for _, page := range pages {
		script += joinMatches("(?s)```sh\n(.*?)```", textOf(t, "../docs", page))
	}
	script = failingCommand.ReplaceAllString(script, `status=0; $1 || status=$$?; [ $$status = $2 ]`)
	// A busy machine can hold an election at any moment, and status then exits with 1.
	script = strings.ReplaceAll(script, "verdict status\n", "until verdict status; do sleep 0.1; done\n")
	cmd := exec.CommandContext(bounded(t), "unshare", append(isolated, script)...)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	defer reviewLogs(t, cmd.Dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}

	shown := shownOutput.FindAllStringSubmatch(script, -1)
	same(t, len(shown) > 0, true)
	rest := out
	for _, line := range shown {
		at := regexp.MustCompile("(?m)^" + strings.ReplaceAll(regexp.QuoteMeta(line[1]), "…", ".*")).FindIndex(rest)
		if at == nil {
			t.Fatalf("the page shows %q, which is not in the rest of the output:\n%s", line[1], rest)
		}
		rest = rest[at[1]:]
	}
}
